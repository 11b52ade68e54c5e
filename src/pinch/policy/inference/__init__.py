"""The layouts of array files: which elements or chunks a read touches, and where others are stored.

This package runs in the prediction process. It imports nothing else of Pinch, to keep that process small.
"""
