"""The processes of a cluster, and the connections between them."""
