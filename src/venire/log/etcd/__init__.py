"""The replicated back end: the revision history of one etcd key."""
