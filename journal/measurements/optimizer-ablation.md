# Which of the optimizer's rules save rounds

Each rule was switched off alone, on tuning seeds. Cells are mean cold / warm rounds, and are blank where nothing changed.
"Difficult" is the total of rounds over a fixed set of the differential test's problems, with the number that ended
unconverged. No rule affects whether `converged` is true to its word.

| Without | Shuffled | Regional | Skewed | Small shards | 2% absent | Difficult |
|---|---|---|---|---|---|---|
| Nothing | 7 / 4 | 6.5 / 4.2 | 6 / 4 | 9.5 / 6.2 | 9 / 6 | 2,215 (14) |
| The disparity test | | 7.5 / 4.5, pools | 7 / 4 | | | 2,460 (14) |
| The tenfold contraction | | | | | | 2,490 (17) |
| Lengths up to 16 after slow progress | | | | | | 2,432 (17) |
| A new Hessian before a step above 1e-4 | | 8.2 / 4.2 | 8.5 / 4 | | | 2,292 (14) |
| Six lengths for a long step | | 6.8 / 4.2 | 6.2 / 4 | 10 / 6.2 | | 2,280 (15) |
| The lowest floor, 0.01 | | | | | | 2,264 (14) |
| Hessians from 1/32 of the workers | | | | 8 / 6.8 | 12 / 6 | 2,260 (14) |
| The cold intercept shift | | 7.2 / 4.2 | 7 / 4 | 10 / 6.2 | 12 / 6 | 2,258 (14) |
| Shortening a noisy average | | | | 9 / 5.5, pools | 10 / 7 | 2,248 (14) |
| A new Hessian at Newton's rate | | | | | | 2,248 (14) |
| A new Hessian after a margin moves by 0.7 | | | | | | 2,236 (14) |
| Deferring a noisy average | | | | 9 / 8 | 12 / 7 | 2,231 (14) |
| The secant correction | | 6.5 / 4.4 | | 9 / 6 | | 2,226 (14) |
| Adopting Hessians only near the selected length | | | | | | 2,225 (14) |
| The cold spread's limit | | 7 / 4.2 | 6.5 / 4 | | 10 / 6.7 | 2,218 (14) |
| Preferring the first candidate | | | | | 10 / 6.7 | 2,216 (14) |
| Abandoning a blocked warm start | | | | | | 2,215 (14) |
| BFGS pairs beyond the last | | | | 9.5 / 6.5 | | 2,214 (14) |
| Backtracking lengths | | | | | | 2,211 (14) |
| The limit on a carried basis | | | | | | 2,173 (13) |

Of the five with little or no effect:

- Adopting Hessians only near the selected length was deleted.
- The backtracking lengths were deleted, and restored: `lbfgs` has no Newton step to fall back to, and no longer converged.
- Abandoning a blocked warm start stays. A test of a sentinel that the warm start saturates fails without it.
- The limit on a carried basis costs 2% of the rounds on difficult data. It stays, because float32 products overflow in a
  basis that no longer fits.
- The secant correction is mixed. It stays for now, because it is part of the replay formula.

The aim was a third of 0.1.0's thresholds. **It was missed:** both have about 30 named constants. The difference is that
0.1.0's decided whether it converged, whereas most of these decide only how soon.

The reference alone (`reference-bfgs`), the plain mean, pooling and 0.1.0's estimator are compared in
`docs/performance.md`.
