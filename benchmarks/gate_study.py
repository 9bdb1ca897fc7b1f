"""The command line and the table of both errors that the studies of the release gate share."""

import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

MIN_ROW_COUNT = 60
INCREASE_CLASSES = "up to 1%", "1 to 5%", "over 5%"


def format_ordinary_group(clicks_per_feature):
    size_class = "under 3" if clicks_per_feature < 3 else "3 to 10" if clicks_per_feature < 10 else "10+"
    return f"ordinary, clicks per feature: {size_class}"


def compute_volume_factor(hour):
    """The volume swings threefold in a day."""
    return 1 + 0.5 * math.sin(hour * math.pi / 12)


def print_table(results, prefix=""):
    counts = defaultdict(Counter)
    for group, is_published, increase in results:
        counts[group][INCREASE_CLASSES[(increase > 0.01) + (increase > 0.05)], is_published] += 1
    for group, items in sorted(counts.items()):
        cells = (f"{items[name, True]} of {items[name, True] + items[name, False]}" for name in INCREASE_CLASSES)
        print(f"| {prefix}{group} | {' | '.join(cells)} |", flush=True)


def run_study(run_setting, parser, default_setting_count, default_cell_count):
    """Print each setting's rows of the table as it ends, and then the totals.

    `run_setting(seed, arguments)` returns (group, is_published, true relative increase of the log-loss) by retrain.
    """
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--settings", type=int, default=default_setting_count)
    parser.add_argument("--hours", type=int, default=168)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--cells", type=int, default=default_cell_count, help="of the largest hour")
    arguments = parser.parse_args()
    seeds, all_results = range(arguments.first_seed, arguments.first_seed + arguments.settings), []
    print("Published of all models, by the true increase of the log-loss:", ", ".join(INCREASE_CLASSES))
    with ProcessPoolExecutor(arguments.processes) as executor:
        setting_results = executor.map(partial(run_setting, arguments=arguments), seeds)
        for seed, results in zip(seeds, setting_results, strict=True):
            print_table(results, prefix=f"seed {seed}, ")
            all_results += results
    print_table(all_results)
