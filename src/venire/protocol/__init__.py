"""Pure protocol definitions and the offline verifier. Nothing here performs I/O."""
