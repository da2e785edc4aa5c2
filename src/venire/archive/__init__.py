"""Follows the ledger, and stores, serves and erases requests and answers."""
