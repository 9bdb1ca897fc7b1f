"""Time `Model.predict_proba` on small, wide pandas frames of each layout. Every call gets a new frame.

Run from the repository root: python -m benchmarks.frame_scoring
"""

import argparse
import pickle
import time

import numpy as np

from testing.frames import LAYOUTS, build_layout

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1, 200])
    parser.add_argument("--columns", type=int, default=400)
    parser.add_argument("--calls", type=int, default=100)
    arguments = parser.parse_args()
    for layout in LAYOUTS:
        results = []
        for row_count in arguments.rows:
            model, frame = build_layout(layout, row_count, arguments.columns)
            content, seconds = pickle.dumps(frame), []
            for _ in range(arguments.calls):
                rows, start_time = pickle.loads(content), time.perf_counter()
                model.predict_proba(rows)
                seconds.append(time.perf_counter() - start_time)
            median, tail = 1000 * np.quantile(seconds, [0.5, 0.9])
            results.append(f"{row_count} rows {median:.2f} ms (90th percentile {tail:.2f})")
        print(f"{layout}: {', '.join(results)}", flush=True)
