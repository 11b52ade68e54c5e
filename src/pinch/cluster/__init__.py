"""Cluster creation and the local launcher."""
