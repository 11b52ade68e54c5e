"""Analyses that use real libraries, and the runner that compares any suite of them with a local copy."""
