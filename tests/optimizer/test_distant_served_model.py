"""The sums of a model in service on summarized rows, however far it is from their anchor."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.rows import SummarizedRows
from tests.optimizer.datasets import generate_rows, split_rows
from tests.optimizer.driver import Driver


@pytest.mark.parametrize("change", [0.0, 0.5, 1e3, 1e9, 1e49, -1e49])
def test_predicted_clicks_of_a_sample_match_those_of_all_rows(change):
    features, labels = generate_rows(40_000, 4)
    update = Driver().run_retrain(split_rows(features, labels, 1), curvature="pooled").updates[-1]
    anchor = Anchor(update.state.accepted.coefficients, CurvatureModel(update.state.frame, update.reference))
    (sample,) = SummarizedRows(build_split_rows(features, labels), anchor, 0.2, np.random.default_rng(0)).slices
    point = anchor.point + np.array([change, 0, 0, 0, 0])

    sums = sample.estimate_served_sums(point, *sample.evaluate_points([point]))

    expected = (expit(features @ point[:-1] + point[-1]) - labels).mean()
    assert sums.residual / len(labels) == pytest.approx(expected, abs=0.04 if change else 1e-6)
