"""20 more held-out idioms: whole steps of public analysis pipelines. They are frozen."""
