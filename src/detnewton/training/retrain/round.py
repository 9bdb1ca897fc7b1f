"""One request of a round, from the splits that it includes to the inputs that are fixed when it closes."""

from collections import defaultdict

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.objective.corrections import list_id_digests
from detnewton.optimizer.responses import RoundInputs
from detnewton.training.retrain.collector import Collector
from detnewton.training.retrain.messages import Columns
from detnewton.training.retrain.records import Parent
from detnewton.training.scheduler.scheduler import Scheduler


class Round:
    def __init__(
        self,
        parent: Parent,
        layout_id: str,
        is_included: np.ndarray,
        epoch: int,
        reopen_count: int,
        is_renewal: bool,
        thread_count: int,
        holds_rows: bool,
        is_encoding_reused: bool = False,
    ) -> None:
        self.parent = parent
        self.reopen_count = reopen_count
        self.draft = replace(parent.checkpoint, split_table=b"", included_splits=[], layout_id=layout_id)
        """The parent's checkpoint, with this round's splits."""
        self._set_included(is_included)
        self.optimizer, request = parent.plan_round(self.draft, is_renewal, epoch, reopen_count)
        self.state, self.recorded_request = self.optimizer.state, request.strip_vectors()
        id_files = {digest: parent.vectors[digest] for digest in list_id_digests(self.draft.corrections)}
        request = replace(request, vectors=request.vectors | id_files)
        columns = Columns(tuple(self.state.feature_names), self.draft.encoding, self.draft.corrections)
        columns = replace(columns, is_provisional=is_encoding_reused and self.state.round_count == 0)
        request = replace(request, columns=encode_value(columns), holds_rows=holds_rows)
        request = replace(request, vector_byte_count=sum(map(len, request.vectors.values())) or UNSET)
        self.collector = Collector(request, self.optimizer.task, len(is_included), thread_count)

    def change_splits(self, is_included: np.ndarray) -> bool:
        """Adopt `is_included` if the request and its parts remain valid, and return whether they do."""
        if self.parent.checkpoint.optimizer.frame is not None or not is_included[self.collector.is_covered].all():
            return False
        self._set_included(is_included)
        return True

    def build_inputs(self, scheduler: Scheduler) -> RoundInputs:
        """Close the round."""
        table = scheduler.table
        absent_splits = np.flatnonzero(self.is_included & ~self.collector.is_covered).tolist()
        weights = _estimate_weights(scheduler, absent_splits) if absent_splits else {}
        row_count = int(table.training_row_counts[self.is_included].sum())
        squares = float(table.squared_weights[self.is_included].sum())
        impression_squares = table.sum_squared_impression_weights(self.is_included) or UNSET
        return RoundInputs(
            *self.collector.select_parts(), absent_splits, weights, row_count, squares, impression_squares
        )

    def _set_included(self, is_included: np.ndarray) -> None:
        self.is_included = is_included
        self.draft = replace(self.draft, excluded_splits=np.flatnonzero(~is_included).tolist())


def _estimate_weights(scheduler: Scheduler, splits: list[int]) -> dict[str, float]:
    """An unloaded split is assumed to be like the loaded ones, in proportion to its bytes."""
    table = scheduler.table
    is_loaded = ~np.isnan(table.training_weights)
    weight_per_byte = table.training_weights[is_loaded].sum() / max(table.byte_counts[is_loaded].sum(), 1.0)
    estimates = np.where(is_loaded, table.training_weights, weight_per_byte * table.byte_counts)
    weights: dict[str, float] = defaultdict(float)
    for index in splits:
        if site := primary.site if (primary := scheduler.get_primary(index)) else table.records[index].site:
            weights[site] += float(estimates[index])
    return dict(sorted(weights.items()))
