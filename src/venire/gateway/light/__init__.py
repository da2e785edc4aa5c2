"""A gateway without a ledger. It follows the log and reads through a gateway that has one."""
