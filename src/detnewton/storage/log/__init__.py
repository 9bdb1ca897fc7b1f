"""The durable version log (P2 and P4): a hash chain of entries, whose head is in the replicated store."""
