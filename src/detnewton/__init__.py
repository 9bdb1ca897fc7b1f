"""Distributed logistic regression by determinantal averaging of Newton steps."""
