# Network-wide API keys and rate limits

## Problem

Each gateway read its own tenants file. A key revoked at one still worked at the others, and a limit of
60 a minute let 198 requests through in 10 s.

## Keys

| Option | Verdict |
| --- | --- |
| Operator-signed entries over HTTP | Needs the operator key and a running network for every new tenant. The first key is created before the network exists. |
| One shared record that the latest file overwrites | A gateway that restarts with an old file would revive revoked keys. |
| One shared record that only accumulates | A key deleted from every file by hand would stay valid. |
| One record per gateway, merged by readers, with permanent revocations | Chosen for 0.2.0, and replaced: see [leases](tenant-leases.md). Each record has one writer, so writes never conflict. |

## Rate limit

| Option | Verdict |
| --- | --- |
| Divide the limit by the gateway count | A client of one gateway gets a third of its limit. |
| Gossip the counts | Every gateway can spend the whole burst before the first report arrives, which is the reported fault. |
| One owner gateway per tenant | Needs a second agreement on who is alive. |
| Leases by compare-and-set in the log | Chosen, and replaced: see [rate limits](rate-limits.md). It is exact up to the 5% held in advance, and works whenever requests can be bound. |

A lease has a minimum size, so a tenant causes about 40 successful appends a minute per gateway at most.
Only the chosen options were built.
