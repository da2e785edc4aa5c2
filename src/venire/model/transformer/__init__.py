"""Imported BERT-family encoders: weights, tokenizer, reference arithmetic and tuned engine."""
