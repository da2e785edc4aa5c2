"""Key ceremonies, certificates, invites and policy changes of a deployed network."""
