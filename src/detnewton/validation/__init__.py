"""Whether a snapshot is fit to train on, and whether a converged model may be published.

See journal/decisions/verdicts.md.
"""
