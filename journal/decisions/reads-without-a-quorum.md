# Reads without a quorum, and the client's cache

## Problem

Every read confirmed the head. A running serving process kept its model through an outage, but a new one got none, although each
surviving replica held it.

## Decision

| Read | Without a quorum | Why it is safe |
|---|---|---|
| A version or round that the replica has confirmed since its start | Served | It is immutable |
| `published?allow_unconfirmed=true` | Served with `X-Detnewton-Unconfirmed`, if above `after` | The client has asked, and keeps the highest version |
| Any absence (204, 404), `latest`, plain `published` | 503 | Only a quorum shows that nothing newer exists |
| Any read before the first confirmation, or while the store's head conflicts with the disk | 503 | The disk may be old, or another history's |

The client asks its preferred replica, and all others together after 0.5 s or an unconfirmed answer. A confirmed answer wins.

The cache has one directory for each version, written by `Model.save` and renamed into place before any call returns the model.

## Options that were not built

- **Unconfirmed reads by default.** A replica that is cut off would silently serve a reverted model. P4 bounds the lag by default.
- **The first unconfirmed answer.** The other replicas may have a quorum and a newer model.
- **Asking in turn.** Three silent replicas of five would cost 9 s.
- **One cache file.** Two processes could replace it in the wrong order, and an id model has two files.
- **Serving a cached version above the cluster's confirmed one.** Another deployment's directory would pin its model for ever. It is an error.

## What failed

`python -m benchmarks.routine_changes --events freeze_majority` stops two of three replicas for 8 s, and starts a new client for every read.
Its longest gap was 3.6 s in two runs and 8.3 and 8.4 s in two others. A request that arrives during a failing confirmation waits for that one
and for its own, up to 2 x 1.8 s, which exceeds the client's 3 s. The client then repeated the read without `allow_unconfirmed`.
The replica now waits for one read timeout, and every repetition has the parameter. The gap was then 3.6 s in four of four outages.
