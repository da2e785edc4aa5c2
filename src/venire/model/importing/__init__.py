"""Conversion of a Hugging Face checkpoint to an integer model. Nodes never import this."""
