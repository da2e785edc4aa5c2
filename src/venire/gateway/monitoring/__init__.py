"""What a gateway reports to its operator: status, diagnosis, traffic history and metrics."""
