"""A black-box checker of Pinch's promises. See README.md in this directory."""
