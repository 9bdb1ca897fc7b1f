# Two hangs at a load of 100 on 32 cores

Each occurred once, so both causes are inferred from the code.

**A replica did not stop.** An exception that occurs during a cancellation replaces it, and `run_periodically` then retries forever.
`Task.cancelling()` cannot detect that, because Python 3.11's `TaskGroup` can leave it set. The cancellation is now repeated every 20 s.

**Hung files held every parser buffer.** A load that stalls in its checks gives up its buffers, and starts again once it has passed.
Several such loads each saw no other reader, and all skipped the probe. A load that has given up its buffers now always probes.
