"""The beacon signer: replays the log and threshold-signs each round."""
