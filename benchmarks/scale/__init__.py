"""Many workers on one machine or many: a study start, and the lab at peak."""
