""" "The points" in docs/method.md: the chain of points, the secant pairs, and the gradient at the step's origin."""

from dataclasses import dataclass, field

import numpy as np

from tests.faults.harness.decimal_algebra import convert_vector
from tests.faults.harness.decoding import decode_plain

_GRADIENT_START = 3
"""A term is the sample weight, the loss sum, a maximum, and the gradient sum."""


@dataclass
class Response:
    site: str
    group: str
    worker: str
    splits: set[int]
    terms: list[np.ndarray]
    steps: np.ndarray
    is_supplement: bool

    @property
    def weight(self):
        return self.terms[0][0]


@dataclass
class Point:
    coefficients: np.ndarray
    round_number: int
    sums: dict[str, np.ndarray]
    change: np.ndarray | None
    """Of the mean gradient, from the previous point."""
    is_complete: bool = True

    @classmethod
    def decode(cls, point):
        sums = {group: convert_vector(term) for group, term in point["sums"].items()}
        change = None if point["change"] is None else convert_vector(point["change"][1:])
        return cls(convert_vector(point["coefficients"]), point["round_number"], sums, change)


@dataclass
class Pair:
    step: np.ndarray
    changes: dict[str, np.ndarray] = field(default_factory=dict)

    @classmethod
    def decode(cls, pair):
        changes = {group: convert_vector(change) for group, change in pair["changes"].items()}
        return cls(convert_vector(pair["step"]), changes)


def get_gradient_sum(term):
    return term[_GRADIENT_START:]


class ReplayedPoints:
    def __init__(self, stored):
        record = stored.record
        self.state, self.task = stored.parent["optimizer"], decode_plain(record["request"]["task"])
        self.frame, self.decision = record["step"]["frame"], record["step"]["decision"]
        self.origins = convert_vector(self.frame["basis"]["origins"])
        shares = self.frame["group_shares"]
        self.shares = dict(zip(shares, convert_vector(shares.values()), strict=True))
        responses = map(self._decode_response, record["inputs"]["responses"])
        self.responses = [response for response in responses if response.weight]
        self.pairs = list(map(Pair.decode, self.state["pairs"]))
        self.chain = [] if self.task["frame"] is None else list(map(Point.decode, self.state["points"]))
        if self.task["kind"] == "renewal":
            self.chain = [Point.decode(self.state["accepted"])]
        self._absent_splits = set(record["inputs"]["absent_splits"])
        self._add_owed_terms()
        is_on_summaries = self.task.get("summary_query", {}).get("source") == "summaries"
        if is_on_summaries and self.task["frame"] and self.state["plan"]["lengths"] and not self._absent_splits:
            self._replace_base_losses()
        if self.decision["candidate"] is not None:
            self._append_candidate(self.decision["candidate"], record["summary"]["round_number"])

    def compute_move(self, target, start):
        move = target - start
        move[-1] += move[:-1] @ self.origins
        return move

    def compute_base_difference(self, response, candidate_index):
        return get_gradient_sum(response.terms[candidate_index] - response.terms[len(self.task["candidates"])])

    def find_origin(self):
        """Return the origin's coefficients and its loss gradient."""
        for index, point in enumerate(self.chain):
            if point.round_number == self.decision["origin_round"]:
                return point.coefficients, self._compute_gradient(self.chain[: index + 1])
        accepted = Point.decode(self.state["accepted"])
        return accepted.coefficients, self._compute_gradient([accepted])

    def _compute_gradient(self, chain):
        """Return the gradient at the last point of `chain`."""
        point = chain[-1]
        if point.is_complete:
            total = sum(point.sums.values())
            return get_gradient_sum(total) / total[0]
        if point.change is not None:
            return self._compute_gradient(chain[:-1]) + point.change
        return self._average_groups({group: get_gradient_sum(term) / term[0] for group, term in point.sums.items()})

    def _average_groups(self, vectors):
        return sum(self.shares[group] * vectors[group] for group in vectors) / sum(map(self.shares.get, vectors))

    def _decode_response(self, response):
        site, splits, (worker, _, values, moments, _, steps, _, *optional) = response
        feature_count = len(self.origins)
        terms = convert_vector(values).reshape(-1, _GRADIENT_START + feature_count + 1)
        if self.task["frame"] is None:
            minima, maxima = np.reshape(moments[3:], (5, feature_count))[-2:]
            shifts = convert_vector(np.clip(0.0, minima, maxima)) - self.origins
            terms[:, _GRADIENT_START:-1] += np.outer(terms[:, -1], shifts)
        group = site if site in self.shares else min(self.shares)
        return Response(site, group, worker, set(splits), list(terms), convert_vector(steps), any(optional[:1]))

    def _add_owed_terms(self):
        first_index = len(self.task["candidates"]) + (self.task["base"] is not None)
        owed_terms = [iter(response.terms[first_index:]) for response in self.responses]
        remaining_points = iter(self.chain)
        for coefficients, missing_splits, *_ in self.task["pending"]:
            point = next(item for item in remaining_points if _is_equal(item.coefficients, coefficients))
            point.is_complete = self._absent_splits.isdisjoint(missing_splits)
            for response, terms in zip(self.responses, owed_terms, strict=True):
                if not response.splits.isdisjoint(missing_splits):
                    point.sums[response.group] = point.sums.get(response.group, 0) + next(terms)
        assert all(next(terms, None) is None for terms in owed_terms), "a response has a term that it does not owe"

    def _replace_base_losses(self):
        weight, loss = sum(response.terms[len(self.task["candidates"])][:2] for response in self.responses)
        for term in self.chain[-1].sums.values():
            term[1] = term[0] * loss / weight

    def _append_candidate(self, index, round_number):
        candidate, base = self.task["candidates"][index], self.task["base"]
        if self.chain and _is_equal(self.chain[-1].coefficients, candidate):
            return
        sums = self._sum_groups(lambda response: response.terms[index])
        point = Point(convert_vector(candidate), round_number, sums, None, not self._absent_splits)
        self.chain.append(point)
        if base is not None and base != candidate:
            differences = self._sum_groups(lambda response: self.compute_base_difference(response, index))
            changes = {group: difference / sums[group][0] for group, difference in differences.items()}
            self.pairs.append(Pair(self.compute_move(point.coefficients, convert_vector(base)), changes))
            point.change = self._average_groups(changes)

    def _sum_groups(self, select_values):
        sums = {}
        for response in self.responses:
            sums[response.group] = sums.get(response.group, 0) + select_values(response)
        return sums


def _is_equal(vector, values):
    return list(vector) == list(values)
