"""The child processes of a gateway that serve HTTP: TLS, authentication and encoding."""
