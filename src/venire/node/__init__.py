"""The volunteer node: runs segments as a worker or as a checker."""
