"""The compiled functions that a model scores ids with. See journal/decisions/id-speed.md."""

from functools import cache, partial

from detnewton.model.ids.margins import ScoringFunctions
from detnewton.numerics.ids.hashing import COMPILED_HASHER
from detnewton.numerics.native import call_kernel, load_cached_kernels


@cache
def load_scoring_functions() -> ScoringFunctions:
    """Return NumPy's, which give the same bits, unless the kernels are cached. A reader never waits for a compiler."""
    if load_cached_kernels("ids"):
        return ScoringFunctions(COMPILED_HASHER, partial(call_kernel, "search_keys"))
    return ScoringFunctions()
