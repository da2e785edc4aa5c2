"""`venire infer --file`: certifies every record of a file, in constant memory."""
