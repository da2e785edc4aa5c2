"""What gateways and signers share: a ledger on disk that follows the log and the beacon."""
