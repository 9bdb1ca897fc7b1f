"""Verified convergence, and the rounding errors that limit it."""
