"""Times libraries through each interface against the local copy."""
