"""Predicts reads from the sequence of values that the analysis is iterating over (docs/lookahead.md).

This package runs in its own process, which nothing waits for. Values from the analysis's memory stay in that
process: its only output is ranges of files of the pinned version.
"""
