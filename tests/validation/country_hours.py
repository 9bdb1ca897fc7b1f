"""Seeded hours in which single countries can lose clicks."""

import numpy as np
from scipy.special import expit

from tests.validation.trainer import Hour

COUNTRY_SHARES = {"us": 0.42, "de": 0.18, "br": 0.38, "lu": 0.02}


def draw_rows(number, kept_shares, row_count=60_000, shares=COUNTRY_SHARES):
    """`kept_shares` has the share of its clicks that each country keeps."""
    generator = np.random.default_rng(number)
    values, countries = generator.normal(size=row_count), generator.choice([*shares], row_count, p=[*shares.values()])
    probabilities = expit(values - 3)
    for country, share in kept_shares.items():
        probabilities[countries == country] *= share
    return {"x": values, "country": countries, "label": generator.random(row_count) < probabilities}


def build_hour(number, row_count=60_000, shares=COUNTRY_SHARES, **kept_shares):
    columns = draw_rows(number, kept_shares, row_count, shares)
    countries = columns.pop("country")
    return Hour(number, {"site": columns | {f'country="{name}"': countries == name for name in shares}})
