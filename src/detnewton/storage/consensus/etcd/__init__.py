"""etcd: its JSON gateway, the store on top of it, its process and its on-disk log."""
