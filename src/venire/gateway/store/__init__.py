"""What a gateway learns from the log: outcomes, read barriers and requests to take over."""
