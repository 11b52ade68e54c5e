"""31 ways in which analyses order their reads, each timed as a first run."""
