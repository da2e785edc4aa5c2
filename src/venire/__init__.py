"""Model inference on untrusted machines, with a certificate for every answer."""
