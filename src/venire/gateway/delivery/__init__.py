"""The data path from a gateway to its nodes: relays, links and activation caches."""
