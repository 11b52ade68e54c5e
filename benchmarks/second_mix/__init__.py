"""A second mix, which reads by path through the libraries that researchers use."""
