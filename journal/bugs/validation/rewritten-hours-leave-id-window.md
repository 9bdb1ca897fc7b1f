# Late labels in older hours removed them from an id model's window

A model that wrote none of the code found it, following an advertising team's workflow. After a column that the model excludes was
rewritten in hours 0 to 3, the window of hour 4 skipped its three older hours. The model of hour 4 alone was published, with a
log-loss 2.6% higher on unseen rows.

**Cause.** The gate recognized the training rows of the model in service by `compute_snapshot_key`, which changes with the
files. It took that model's training loss for a loss on new rows, charged only the candidate its optimism, and blamed the
rewritten hours for the difference.

**Fix.** `ServedFit.snapshots` records each snapshot's name and logical time, and `Review.find_shared_ages` matches those.
A version of release 0.5.0 takes the names from its model. `is_in_sample` follows the same rule. A rewritten snapshot is still
checked again, and keeps its position among the accepted ones if its click rate and volume are unchanged.

**Tests.** `tests/validation/test_replaced_files.py`.

**Cost.** A name and three numbers for each snapshot of the window, in the version's entry. If a snapshot is replaced by mostly
new rows at the same logical time, the comparison is more lenient by up to the optimism of the model in service. Not measured.
`benchmarks.gate_errors --first-seed 7100 --settings 8 --hours 24 --cells 3000000` gives the same table as release 0.5.0.
