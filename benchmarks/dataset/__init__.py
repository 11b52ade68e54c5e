"""Writers of the synthetic benchmark dataset."""
