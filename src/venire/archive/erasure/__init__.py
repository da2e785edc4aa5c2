"""Erases requests on demand and when their tenant's retention ends."""
