"""Index inference: predicts reads whose positions are values that the analysis has read from a file.

This package runs in its own process. It imports nothing else of Pinch, to keep that process small.
"""
