"""Frozen: the code that reads and replays the round records, checkpoints and references of release 0.1.0.

A version 1 record does not hold the optimizer's decisions, so its replay repeats them with that release's thresholds.
Changing a constant, the order of an operation or the fields of an encoded struct fails the audit of stored records.
"""
