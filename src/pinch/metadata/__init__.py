"""The metadata replica."""
