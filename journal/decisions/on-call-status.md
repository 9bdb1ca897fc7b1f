# A status that tells the truth

## Problem

In a browser on 0.1.0, a site with a frozen worker was green after a reload, and a dead site disappeared: the status
listed connected workers only, and the tab remembered the rest. The page and `detnewton status` each drew their own
conclusions. One request to the leader that took over 1 s turned any retrain into "delayed: no leader is answering".

## Expected workers

| Option | Result |
|---|---|
| A list in the configuration | Not built. A pool's workers name themselves, and are added without a new configuration |
| One key for each worker | Not built. A site that restarts would put hundreds of writes in front of a round's commit |
| Each replica's memory, since workers connect to all | Not built. It is lost in a rolling restart, and a dead worker never returns to fill it |
| One value, saved by the leader at most once a second, outside the queue's lock | Chosen. 1,000 workers are 7.5 kB and take 0.8 ms to merge; 10,000 are 74 kB and 11 ms |

A pool's worker can restart under a new name, so names alone would leave a false alarm for each restart. A new name
therefore replaces a disconnected worker of its site. Nothing expires with time, because an alarm that clears itself
while the machines are still dead is the original fault. An operator runs `forget`.

Two first attempts were wrong:

- The leader sampled its connections once a second, and a test's workers that died within that second were never
  expected. A disconnection now records an unknown worker.
- Followers read the value with a stale read for each status. Without a majority that read failed too, and the page
  showed two green sites of three. Each replica now keeps the last value in memory. One that restarts without a majority
  still cannot know, and the page says that its workers may be incomplete.

## Frozen workers

Heartbeats drop a frozen worker after 20 to 25 s, and are not faster because a busy worker must not be dropped. A retrain
notices silence much sooner, so the status uses its evidence, and keeps it for one heartbeat timeout after the retrain.
An idle cluster still needs the full timeout.

With 1 of 7 shard workers stopped by SIGSTOP, a retrain was reported as delayed after 3.6, 3.6 and 3.6 s, against 24.3,
23.8 and 23.9 s on 0.1.0. The gain is the state machine's stall detection; the status adds the workers' names.

## An absent leader

A longer timeout for the follower's request would delay every status while a leader is really frozen. The lease is
better evidence, since its own thread renews it. A follower now repeats the leader's last answer until no lease has been
renewed for two periods, or the leader has ignored it for 5 s. With the leader stopped for one request, 0.1.0 answered
"delayed: no leader is answering", and this answers "running".

## One list of problems

The replica derives the problems and their next steps, and both clients print them. A first version marked commands
with backticks inside a sentence. A snapshot's name may contain one, which would have changed the command that an
operator copies, so a command is a field of its own, quoted for the shell.

The page is patched in place. Replacing a panel whenever it changed lost the focus and the selection on each refresh of
a running retrain, whose age always changes.

## After the scheduler changed

Backups replaced moves, so the on-call cases were run again in Chromium at 390 and 1,024 px, on a pool of 6 workers in two
sites with 3 replicas, once each.

| Fault | The status |
|---|---|
| One worker frozen | Published in 1.0 s, and then named the worker as unresponsive |
| One site killed | Stuck after 0.7 s |
| That worker and the other site frozen | Still running at 6.2 s, with the site shown as down; stuck at 7.5 s |
| One worker frozen while no retrain runs | No problem after 4 s. Only the heartbeat timeout finds it |

The third case is the 2.5 s wait for most inventories, the sound site's load, and then 3 s without an advance. It was left,
because the retrain did advance in between.

A worker that disconnected between two rounds lost its splits at the next request. That needs no backup, and only backups were
logged, so its splits moved without a trace. Logging at the request does not work: the splits only enter the queue there, and the
worker may return and take them again. The scheduler now remembers each one's last primary, and logs it when another worker gets it.

The alert for a delayed retrain blamed the coverage, although a retrain that waits for a silent 4% is delayed too.
