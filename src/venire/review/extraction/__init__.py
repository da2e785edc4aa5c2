"""Extraction of paragraphs from text, Word and PDF files."""
