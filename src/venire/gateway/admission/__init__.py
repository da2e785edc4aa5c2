"""Admits, limits and binds submissions."""
