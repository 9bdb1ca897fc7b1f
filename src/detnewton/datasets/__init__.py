"""Which files a snapshot has: data roots, listings, manifests, table logs, fingerprints and synthetic data."""
