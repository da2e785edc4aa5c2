# Generating and resharing the beacon key

Five owners on separate machines need shares of a key that nobody holds, before any network exists.
These choices come from reasoning, not from measurement: every step takes about a second or less.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Transport | Signed files in a directory | A live protocol needs all owners online at once, and its own listeners. |
| A bad dealing | Abort and name the dealer | Complaint rounds let the ceremony finish, but add two exchanges in order to keep a signer that should be replaced anyway. |
| Rogue keys | A Schnorr proof bound to the plan and the dealer | Commit and reveal adds an exchange. |
| A dealer that sends different files to different owners | All sign one transcript hash, also with their new share | A directory is no broadcast channel. |
| Share encryption | An X25519 key per ceremony, deleted on confirmation | With a long-term key, the public files would restore a deleted share. |

A last dealer can bias the public key by dealing repeatedly. It learns nothing of the secret, and
beacon values are signatures, which it still cannot predict.

Three hazards shaped the commands:

- Whoever writes a resharing plan chooses who receives the key. `deal` therefore takes a plan hash
  that the owners agreed on elsewhere.
- A policy change starts from the present policy, which comes from a gateway. A gateway could insert
  its own model or planned size for the operator to sign, so the policy is first compared with a
  beacon-signed header.
- The first `delete-old-shares` acted as soon as the new policy was in force. Replicas sync beacon
  signatures every 2 s, so a power cut could have left a round that only deleted shares could sign.
  It now waits for 3 s of log time.
