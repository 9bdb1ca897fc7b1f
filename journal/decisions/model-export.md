# Exports that score the same

## Problem

An export can be wrong while looking right: a shifted intercept slot, a dropped offset, or rounding. Coefficients are in
raw units, so a column with mean 1e6 and deviation 0.01 has a term of 1e8 that the intercept cancels. A float32
coefficient then has a rounding error of up to 4 in the margin.

## Options

| Option | Result |
|---|---|
| ONNX-ML `LinearClassifier`, the usual operator | Its coefficients are float32 attributes. Not built; the test with float32-rounded coefficients shows that verification refuses them |
| `MatMul`, `Add`, `Sigmoid` in float64 | Passed the export-time check, which uses ONNX's reference evaluator. In ONNX Runtime, a probability of 1.2e-10 had a relative error of 2.8e-7: its `Sigmoid` is accurate only in absolute terms |
| `1 / (1 + Exp(-margin))` in float64 | Agrees with a hand-written dot product to 1e-12 in ONNX Runtime. Chosen |

I had assumed that float64 inputs settled the matter. Only the test against a second runtime showed the `Sigmoid` error.

Standard normal probe rows would verify nothing for such a model, because every probability saturates at 0 or 1. The
probe rows are built to cancel the intercept and to give each coefficient an equal share of a margin near 0.

## Offsets

Scoring with a silent offset of 0 gives plausible and wrong probabilities. So `predict_proba` refuses rows without the
offset unless the caller passes one, and both exports take it as the last input column with coefficient 1. A separate
ONNX input would have had no counterpart in scikit-learn.

## The estimator

scikit-learn's own estimator checks (63 in version 1.9) first failed in 2 cases, both for the wording of errors about
zero sample weights. With that check moved before the cluster's start, 62 pass and the array API check is skipped. They
start a cluster for each fit, so they are not part of the test suite.
