"""Extraction of clauses from text, Word and PDF files."""
