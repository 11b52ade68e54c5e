"""Estimates a run from the trace of a similar one, without running it."""
