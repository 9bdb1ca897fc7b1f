# The fault checker counted a renewal's supplements as senders of Hessians

**Found by** `long_run --seed 71304 --clusters 2 --jobs 8` on `1a42198`. One pool cluster reported P5: "the reference of version 2712 has the
error 0.0881". The step and the model of that version matched.

**Cause.** The checker was wrong. A supplement sends no Hessian outside a pooled round, so [the formula](../../../docs/method.md#2-the-matrices) leaves its
weight out of the divisor. The checker did that except in a renewal. With the share `s` of the weight in supplements, it reported the error `s / (1 - s)`.

**Evidence.** A pool worker was killed as a retrain's last round closed, and allocations were delayed by 0.15 s, so that its splits reached workers that had
answered the renewal. Of 98 renewals, the 46 with supplements were reported, with that error, and `audit` passed. The corrected checker finds no error in them.
The first run's files were lost, so its report is attributed by inference: 0.0881 means a share of 8.1%. No single shard has exactly that share.
Two models that wrote none of the change checked it. One found the new checker as strict, and measured the product's reference at 0.997 to 1.003 times the true Hessian.

**Failed attempts.** Killing workers at random times gave no supplement in 311 renewals. Killing one during a renewal only abandons it.

**Fix.** The checker follows the formula. Its tolerance is unchanged, and so is the product.

**Test.** `test_renewal_averages_hessians_over_the_senders_without_supplements` in `tests/optimizer/test_parts.py`. It fails with the former checker, and also compares
the reference with that of a renewal without supplements.
