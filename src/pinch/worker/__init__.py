"""Code that runs on the machine of an analysis."""
