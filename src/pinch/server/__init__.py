"""Code that runs on storage nodes and metadata replicas."""
