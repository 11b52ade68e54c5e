"""What storage nodes and metadata replicas share: settings, logs and the process that runs one."""
