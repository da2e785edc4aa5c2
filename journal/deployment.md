# Deployment from an inventory, and rotation

## Problem

A deployment took 73 commands and 11 hand-written files, and a signer's replacement 24 more commands.
The operator key and the gateway secret could not be replaced, so a retired gateway could decrypt
any later copy of the history. A client's install was 517 MB.

## Deployment

Certificates need one round trip to the operator, and the key ceremony three. Options, of which only
the last was built:

- **SSH from the operator**, as Ansible does. The operator could then read every signer's share.
- **A shared directory that each command polls.** It needs a synchronized file system, and each
  certificate request still needs its checksum compared by hand.
- **A temporary server and one token per machine**, as `kubeadm join` has. The token pins the
  server's key and authenticates the request. The operator relays the unchanged ceremony files.

A relay can substitute participants, so the comparison of the plan hash stays. It is a question in
each signer's one command.

`apply` compares the inventory with the last applied one and with the policy, so one code path
creates a network, replaces signers, adds or retires gateways and renews certificates. It checks
every generated configuration with the role's own loader before it creates a key.

## The gateway secret

- **A route to which the operator posts the secret** fails while a gateway is down.
- **Gossip beside the revocations** is not ordered against the payloads that need the secret.
- **Chosen: the policy carries it,** encrypted with HPKE to each gateway's TLS key. The policy is
  already signed, ordered and caught up. One change delivers a generation and a second activates it.

A gateway that lacks the active generation stops, because continuing with the old one would let a
retired gateway read new texts. If the operator's record of certificates were stale, that would stop
all of them, so the command first checks that the running gateways have stored the generation.

## Revocations for clients

The first design refreshed from the gateway being called, which an impersonator answers with an empty
list. The client asks all its gateways, and holds its first call for two replies or 1 s.

## Install size

A client-only environment took 96 MiB against a target of 80. pip and setuptools are 25 of that,
venire 16 (8 of them the model), cryptography 16, aiohttp 8, and chia_rs was 17. Only chia_rs was
optional: it [decoded roster keys faster](user-waits.md). Without it the environment takes 79 MiB.
Summing 217 unseen keys then takes 21 to 29 ms of CPU instead of 11 to 13, and the verifier's import
56 to 67 ms instead of 68 to 73 (alternated three times on a loaded machine). A process decodes each
key once, so it loses about 0.25 s at most on a roster of 4,000. PDF and Word support would add over 30, so `review` is an extra too.
