"""Starts the agent, the mount and the analysis of one run, and cleans up after them."""
