"""A mix whose analyses read across the layout of their files."""
