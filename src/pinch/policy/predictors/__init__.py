"""Predictors of future reads. No I/O."""
