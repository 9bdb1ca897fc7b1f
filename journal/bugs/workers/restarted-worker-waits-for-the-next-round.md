# A restarted worker waited for the next round before it reloaded

A simulated retrain ended 2.59 warm times after its last fault, against a limit of 2. The only change had been larger messages, which
moved events by 2 ms, so the first guess of a new scheduling rule was wrong.

Three workers died after their answers, and restarted while round 1 was still open. Their splits were `ANSWERED`, so the new processes
omitted them and stayed idle for 6 s. Round 2 then waited 12.6 s for their loads. Before, round 1 had happened to close first.

A worker now loads such splits as it does preloads: after those that the request waits for. The retrain takes 26.5 s instead of 32.8.
The simulated worker loaded nothing outside a part, and now models these reloads. Modelling successors' preloads too moved one split
after round 1 in another seed, and was left out.
