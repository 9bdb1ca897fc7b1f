"""A seeded covering array of strength 2, under constraints.

A *case* maps each factor to one of its levels. A *condition* maps some factors to tuples of levels, and matches a case
that has one of those levels in each of them.
"""

import itertools
import random


def matches_condition(case, condition):
    """`case` may be partial. A factor that it lacks does not match."""
    return all(factor in case and case[factor] in levels for factor, levels in condition.items())


def list_case_pairs(case):
    """Return each pair of `(factor, level)` items of `case`, ordered by factor name."""
    return list(itertools.combinations(sorted(case.items()), 2))


def list_all_pairs(factors):
    return [
        ((first, first_level), (second, second_level))
        for first, second in itertools.combinations(sorted(factors), 2)
        for first_level, second_level in itertools.product(factors[first], factors[second])
    ]


def prune_domains(domains, forbidden_conditions):
    """Return `domains` without the levels that unit propagation rules out, or None if a condition always matches."""
    for condition in forbidden_conditions:
        if any(set(domains[factor]).isdisjoint(levels) for factor, levels in condition.items()):
            continue
        undecided = [factor for factor, levels in condition.items() if not set(domains[factor]).issubset(levels)]
        if not undecided:
            return None
        if len(undecided) == 1:
            (factor,) = undecided
            remaining_levels = [level for level in domains[factor] if level not in condition[factor]]
            return prune_domains(domains | {factor: remaining_levels}, forbidden_conditions)
    return domains


def complete_case(domains, forbidden_conditions, uncovered_pairs, generator, cheap_levels):
    """Return a case within `domains` that matches no forbidden condition, or None.

    Each level covers as many new pairs as it can. A tie goes to the factor's entry in `cheap_levels`, or is random.
    """
    if (domains := prune_domains(domains, forbidden_conditions)) is None:
        return None
    case = {factor: levels[0] for factor, levels in domains.items() if len(levels) == 1}
    if len(case) == len(domains):
        return case
    factor = max(
        (name for name in domains if name not in case), key=lambda name: len(domains[name]) + generator.random()
    )

    def rank_level(level):
        new_pair_count = sum(tuple(sorted([(factor, level), item])) in uncovered_pairs for item in case.items())
        return -new_pair_count, (factor, level) not in cheap_levels.items(), generator.random()

    for level in sorted(domains[factor], key=rank_level):
        narrowed_domains = domains | {factor: [level]}
        if result := complete_case(narrowed_domains, forbidden_conditions, uncovered_pairs, generator, cheap_levels):
            return result
    return None


def generate_cases(factors, constraint_tiers, seed, cheap_levels):
    """Return cases that cover each pair under the first list of forbidden conditions that permits it, if any does."""
    generator, cases, uncovered_pairs = random.Random(seed), [], dict.fromkeys(list_all_pairs(factors))
    for forbidden_conditions in constraint_tiers:
        for pair in generator.sample(list(uncovered_pairs), len(uncovered_pairs)):
            if pair not in uncovered_pairs:
                continue
            domains = factors | {factor: [level] for factor, level in pair}
            if case := complete_case(domains, forbidden_conditions, uncovered_pairs, generator, cheap_levels):
                cases.append(case)
                for covered_pair in list_case_pairs(case):
                    uncovered_pairs.pop(covered_pair, None)
    return cases
