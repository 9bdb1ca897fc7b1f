"""The replicated key-value store, leader election and the supervision of this replica's etcd member."""
