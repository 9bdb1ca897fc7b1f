"""Seeded hours without any fault, which vary as an advertiser's traffic does."""

import numpy as np
from scipy.special import expit

from tests.validation.trainer import Hour

SITE_PHASES = {"america": 0, "europe": 8, "asia": 16}


def generate_ordinary_hours(seed, hour_count, row_count):
    """Each site's volume swings 5x in a day. Sales double the click rate, and campaigns run for a few hours."""
    generator = np.random.default_rng(seed)
    first_hour, sale_start = generator.integers(24), generator.integers(3, 20)
    sale_hours = {*range(sale_start, sale_start + generator.integers(1, 40)), *generator.integers(3, 168, 4)}
    campaigns = [range(start, start + generator.integers(2, 30)) for start in generator.integers(-5, hour_count, 3)]
    for number in range(hour_count):
        hour, sites = first_hour + number, {}
        for site_index, (site, phase) in enumerate(SITE_PHASES.items()):
            count = int(row_count / 9 * (3 + 2 * np.sin((hour + phase) * np.pi / 12)))
            elapsed_hours = hour + np.sort(generator.random(count))
            columns = {
                "relevance": generator.normal(size=count),
                "bid": generator.lognormal(0, 2, count),
                "follower_count": np.floor(generator.pareto(1.1, count)),
                "discount": generator.random(count) * (0.5 if number in sale_hours else 0.05),
                "is_night": np.full(count, float((hour + phase) % 24 >= 18)),
                "timestamp": 1.8e9 + 3600 * elapsed_hours,
                "second_of_day": 3600 * (elapsed_hours % 24),
                "request_number": np.floor(1e6 * (elapsed_hours - first_hour)),
            }
            margins = 0.8 * columns["relevance"] - 0.2 * columns["is_night"] + 0.2 * np.log1p(columns["bid"])
            for index, campaign_hours in enumerate(campaigns):
                is_shown = (generator.random(count) < 0.1) * float(number in campaign_hours)
                columns |= {f"campaign_{index}": is_shown, f"spend_{index}": is_shown * generator.gamma(2, 50, count)}
                margins += is_shown
            margins += 0.75 * (number in sale_hours) + 0.3 * site_index - 3.5
            sites[site] = columns | {"label": generator.random(count) < expit(margins)}
        yield Hour(number, sites)
