"""Studies: a task's attempt and upload, the commit of all results, and the search for stale tasks."""
