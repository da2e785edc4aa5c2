"""The state of tenants that all gateways share: API keys, settings, rate limits and usage."""
