"""The deterministic state machine that turns log entries into round headers."""
