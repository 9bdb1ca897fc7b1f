"""Conversion of a split's files to chunks of encoded rows in memory."""
