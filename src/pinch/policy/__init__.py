"""Decisions about prefetch and eviction. No I/O and no clock, so that the simulator runs them unchanged."""
