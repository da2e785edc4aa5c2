"""Tenants, secrets and encryption, which gateways, archives and the operator's tools share."""
