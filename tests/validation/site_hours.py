"""Seeded hours of four sites, whose prices can have different units."""

import numpy as np
from scipy.special import expit

from tests.validation.trainer import Hour, Trainer

SITES = ("east", "west", "north", "south")


def build_hour(number, row_count=3000, intercept=-2.0, strength=1.0, units=(1, 1, 1, 1), sites=SITES):
    """`units` are each site's factor on the column `price`."""
    generator, site_columns = np.random.default_rng(number), {}
    for site, unit in zip(sites, units, strict=False):
        relevance, price = generator.normal(size=row_count), generator.lognormal(0, 0.7, row_count)
        labels = generator.random(row_count) < expit(strength * (relevance - 0.3 * price + 0.4) + intercept)
        site_columns[site] = {"relevance": relevance, "price": unit * price, "label": labels}
    return Hour(number, site_columns)


def start_trainer(hour_count=6, **settings):
    trainer, hours = Trainer(**({"window": 6} | settings)), [build_hour(number) for number in range(hour_count)]
    result = trainer.run_retrain(hours)
    assert (result.violations, result.skipped) == ([], {})
    return trainer, hours


def build_currency_hour(number, unit=1, small_site_unit=1000, max_price=3.0):
    """The site `south` has 6% of the rows. Without `max_price`, the tail leaves the peak of some hours unknown."""
    sites = build_hour(number).sites
    for site, columns in sites.items():
        columns["price"] = np.minimum(columns["price"], max_price) * unit * (small_site_unit if site == "south" else 1)
    return Hour(number, sites | {"south": {name: values[:600] for name, values in sites["south"].items()}})
