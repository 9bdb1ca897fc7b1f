# Worker and relay credentials

## Problem

A worker must be able to speak only for its own shards, and a relay only for workers that connected to it. A relay has
to admit a worker by itself, because it sends the model before any replica has answered. Issuing 1,000 credentials is
on the start-up path of a local cluster.

## Options

| Option | Result |
|---|---|
| Client certificates | Not built. TLS ends at the relay, so a replica could not verify a relayed worker, and plaintext loopback clusters would need a second mechanism |
| HMAC over the shard list | Not built. Whoever verifies can also issue, so one compromised relay could speak for any shard |
| A table of random tokens on each replica | Not built. Adding a worker would mean distributing the table |
| Ed25519 signature over the claims | Chosen. Signing 1,000 took 38 ms; importing the library costs about 20 ms |

One token for a list of shards would outgrow aiohttp's header limit of 8,190 bytes, and would show a relay more than
it needs. A credential file therefore holds one token for each shard. The worker id is inside the claims: if a worker
could choose it, it could take another's id and have that worker's contribution rejected as a duplicate.

Creating 1,000 credentials took 0.3 to 0.9 s on a shared machine. The signatures were expected to dominate, but they
were 6% of the profile; creating and renaming the files was most of it. Issued files are not fsynced, since they can
be issued again. The authority's are.

etcd admits any client certificate of its CA. Instead of a second CA, only replicas' certificates carry the `clientAuth`
usage; a test checks that a relay's certificate fails client authentication.

## Cost accepted

Tokens are bearer tokens without expiry, so a compromised relay keeps those it has seen until they are revoked by name.
