"""Many workers on many machines: a study start, and steady load."""
