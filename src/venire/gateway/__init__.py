"""The gateway: client API, batching, dispatch, vote aggregation and stored answers."""
