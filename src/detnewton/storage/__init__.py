"""What a replica stores: the archive of versions, and the replicated store."""
