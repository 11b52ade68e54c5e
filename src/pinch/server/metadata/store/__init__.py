"""The key-value store under the catalog: three etcd replicas, or SQLite for throwaway clusters."""
