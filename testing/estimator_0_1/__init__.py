"""The estimator of release 0.1.0, in memory, as a baseline for comparisons. Import it from the repository's root:

    from testing.estimator_0_1 import Shard, run_hours

    results = run_hours([[Shard(features, labels, "eu"), ...], ...], l2=1e-6)

The leader's step is the frozen code in `detnewton.formats.v1`. Every shard reports in every round and the release gate
is off. A worker computes each Hessian anew, where the release updated those of large shards incrementally.
"""

from testing.estimator_0_1.driver import HourResult, run_hours
from testing.estimator_0_1.worker import Shard

__all__ = ["HourResult", "Shard", "run_hours"]
