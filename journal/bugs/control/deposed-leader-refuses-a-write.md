# A deposed leader refused a valid write with 409

For 1.4 to 1.8 s after a partition, the old leader answered a retrain with the successor's `revision` with 409, which clients do not repeat.
Every accepted write confirmed the epoch, even one without an effect, but a refusal did not. A 409 or 404 now confirms it too.
