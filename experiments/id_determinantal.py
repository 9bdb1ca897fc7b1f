"""Can determinantal averaging supply the dense block's step of an id model? See journal/decisions/id-optimizer.md.

    python -m experiments.id_determinantal

A weighted average of local dense steps is the gradient times the weighted average of the local inverses. It knows
nothing of the ids, so variants replace the dense block of the coarse Hessian and keep only the intercept's coupling.
"""

import numpy as np
from msgspec.structs import replace

from detnewton.id_optimizer import in_memory
from detnewton.id_optimizer.sums import add_id_sums
from detnewton.numerics.ids.cholesky import pack_upper, unpack_upper
from detnewton.numerics.linear_solver import mirror_upper
from detnewton.numerics.split_rows import warm_up_kernels
from testing.id_problems import fit_problem, generate_problem

WORKER_COUNT = 8


def build_adder(variant, dense_count):
    def unpack_hessian(sums):
        return unpack_upper(sums.coarse_hessian, int(np.sqrt(2 * len(sums.coarse_hessian))))

    def add_sums(parts, thread_count):
        total, dense = add_id_sums(parts, thread_count), slice(dense_count)
        if variant == "pooled" or not len(total.coarse_hessian):
            return total
        matrix = unpack_hessian(total)
        block, intercept_row = mirror_upper(matrix[dense, dense].copy()), matrix[dense_count - 1].copy()
        if variant == "determinantal":
            blocks = np.array([mirror_upper(unpack_hessian(part)[dense, dense].copy()) for part in parts])
            log_determinants = np.linalg.slogdet(blocks)[1]
            weights = np.exp(log_determinants - log_determinants.max())
            block = np.linalg.inv(np.average(np.linalg.inv(blocks), axis=0, weights=weights))
            block *= intercept_row[dense_count - 1] / block[-1, -1]
        matrix[dense] = np.outer(block[-1] / block[-1, -1], intercept_row)
        matrix[dense, dense] = block
        return replace(total, coarse_hessian=pack_upper(matrix))

    return add_sums


def main():
    warm_up_kernels()
    for has_derived_column in False, True:
        problem = generate_problem(200_000, item_count=20_000, seed=4)
        problem.features, problem.decays = problem.features[:, 1 - has_derived_column :], [1.0] * WORKER_COUNT
        for id_l2 in 1.5e-4, 1e-5:
            for variant in "pooled", "exact block", "determinantal":
                in_memory.add_id_sums = build_adder(variant, problem.features.shape[1] + 1)
                fit = fit_problem(problem, worker_count=WORKER_COUNT, id_l2=id_l2, max_rounds=100)
                print(f"derived column: {has_derived_column}, id_l2 {id_l2}, {variant}: {len(fit.updates)} rounds")


if __name__ == "__main__":
    main()
