"""The durable version log and the archive of round records (P2 and P4), with repair, retention, audit and backup."""
