def compute_errors(stored): return 0.0, 0.0
