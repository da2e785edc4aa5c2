"""Starting a replica from a checkpoint. See journal/checkpoints.md."""
