"""Absence schedules: pure functions of (hour, round_number, seed) that return the indices of the absent shards.

The absent shards of a round hold at most MAX_ABSENT_SHARE of the hour's rows and of its weight, so the set is empty
if every shard is larger than that.
"""

import functools

import numpy as np

from tests.differential.plain_newton import compute_shard_influences

MAX_ABSENT_SHARE = 0.1
INTERMITTENT_PERIOD = 4


def select_within_limit(hour, candidates):
    """Take each of the `candidates`, in order, that still fits within MAX_ABSENT_SHARE."""
    sizes = np.array([(len(shard.labels), shard.weights.sum()) for shard in hour.shards])
    remaining = MAX_ABSENT_SHARE * sizes.sum(axis=0)
    absent = set()
    for index in candidates:
        if (sizes[index] <= remaining).all():
            remaining -= sizes[index]
            absent.add(int(index))
    return absent


@functools.lru_cache(maxsize=8)
def rank_by_influence(hour):
    return tuple(np.argsort(-compute_shard_influences(hour.shards, hour.l2), kind="stable"))


def select_no_absences(hour, round_number, seed):
    return set()


def select_random_absences(hour, round_number, seed):
    return select_within_limit(hour, np.random.default_rng([seed, 1, round_number]).permutation(len(hour.shards)))


def select_steady_absences(hour, round_number, seed):
    return select_within_limit(hour, np.random.default_rng([seed, 0]).permutation(len(hour.shards)))


def select_influential_absences(hour, round_number, seed):
    return select_within_limit(hour, rank_by_influence(hour))


def select_intermittent_absences(hour, round_number, seed):
    """The steady shards miss three rounds and answer one, each with its own phase."""
    phases = np.random.default_rng([seed, 2]).integers(INTERMITTENT_PERIOD, size=len(hour.shards))
    steady = select_steady_absences(hour, round_number, seed)
    return {index for index in steady if (round_number + phases[index]) % INTERMITTENT_PERIOD}


def select_intermittent_influential_absences(hour, round_number, seed):
    """The most influential shards miss three rounds and answer one, all in the same phase."""
    return (
        select_influential_absences(hour, round_number, seed) if (round_number + seed) % INTERMITTENT_PERIOD else set()
    )


SCHEDULES = {
    "none": select_no_absences,
    "random": select_random_absences,
    "steady": select_steady_absences,
    "intermittent": select_intermittent_absences,
    "influential": select_influential_absences,
    "intermittent_influential": select_intermittent_influential_absences,
}
