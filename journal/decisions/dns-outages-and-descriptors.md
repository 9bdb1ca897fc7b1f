# DNS outages, and readers that use up the descriptors

## DNS

**Problem.** With DNS silent and nothing else changed, three healthy replicas all answered 503 after 27 to 38 s. Every 5 s, a replica compares its etcd database's hash with its
peers', and cancels the slower request, which probably closes that connection. So it soon needed a lookup, and after 10 s without a confirmation it stopped its own member. The restarted members could not resolve each other.

**Decision.** Two rules:

- `concurrency/addresses.py` keeps each host's last addresses, for the replicas, relays, workers and the client. A lookup delays a connection by at most 0.2 s once an address is known, and callers share it.
  The address also outlives an answer that the name does not exist, as for a pod that is restarting. TLS verifies the name, so an address that has a new owner costs only a failed connection.
- A member that serves is stopped only for a hash that differs. A member that serves nothing, because it is starting or has another member's database, still gives up without a confirmation: the start rule needs its log.

| Rejected | Why |
|---|---|
| A long `ttl_dns_cache` in aiohttp | A pod's new address would be unknown for as long, and the client does not use aiohttp |
| The last address only after a failure | A dropped query fails after 10 s or more, and a peer's request has 1.8 s |
| Addresses on the disk, for a restart during the outage | etcd resolves its peers itself, so the restarted member would wait anyway |

**Measured**, in private network namespaces with a mock DNS server. Reads continued through an outage of 90 s. In one of 60 s, every replica answered every read;
one was then killed, and a new retrain was published 0.7 s later, still without DNS. The two rules were not measured separately.

## Descriptors

**Problem.** A replica with 1,024 descriptors and 1,100 readers could not write its archive, so it resigned and published nothing.

**Decision.** Accepted connections get 3/4 of the limit. A connection counts as a reader's until it shows an operator's or a peer's token, or becomes a WebSocket, and at the limit the oldest of those are closed.
Readers had two further ways to open descriptors. Each download opened its coefficient file, and now all share one descriptor. Each `/v1/status` asked every peer, and concurrent ones now share those requests.

| Rejected | Why |
|---|---|
| Stop accepting at the limit | Peers and workers use the same port, and would wait behind the readers |
| 503 for the newest readers | It needs a second rule for connections that send no request, and those readers would never get a model from this replica |
| The new descriptor's number as the measure | The kernel reuses the lowest one, so the count grows by one for every few connections |

With the same 1,100 readers, the next model is published and reaches them, and the log has no error about open files. Above the limit, readers displace each other, and each reconnection costs a TLS handshake. That cost was not measured.

## The chart

| Mismatch | Result |
|---|---|
| A pod's former address stays in CoreDNS's cache | aiohttp's own cache added up to 10 s, and now adds 1 s. The rest is the cluster's setting, which the chart's page names |
| Replicas and relays sized their threads by the node | They have CPU limits |
| `is_memory_scarce` reads the host's memory | Unchanged. It guards a machine that several workers share, and a worker's own limit already follows its cgroup |
| Each new pod on another processor type compiles for 20 s | `kernelCacheVolume` can name a shared volume |
| Debian's etcd 3.5.16 cannot be upgraded to 3.6 | The image copies 3.5.30 from etcd's own image. The image has still not been built |
| No limit on descriptors | Kubernetes has no setting for it. The replica now stays within any limit |

Seconds until a replica at a new address is ready, with a DNS cache that has just been filled. One run each, on a loaded machine:

| DNS cache | Release | Each of three in turn | All together |
|---|---|---|---|
| 30 s | 0.5.1 | 36.5, 31.7, 31.1 | 32.8 |
| 30 s | Now | 32.0, 32.0, 32.2 | 32.0 |
| 5 s | 0.5.1 | 15.0, 13.1, 15.2 | 13.3 |
| 5 s | Now | 8.0, 7.8, 7.8 | 11.7 |

With 30 s, replicas are still evicted meanwhile, and rejoin by themselves. A Service for each replica would give it a constant address. It was not built: it changes every deployment's URLs, and kube-proxy refuses
connections to a Service without a pod, which the replicas take as proof that the process has stopped. That cannot be tested without a kubelet.
