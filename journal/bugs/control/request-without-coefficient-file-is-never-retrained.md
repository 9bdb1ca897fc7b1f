# A request whose coefficient file is pruned or lost is never trained again

Found by a model that wrote none of the code, testing backups and `model prune`.

**Symptom.** The repetition returned the old version as `candidate` or `published`, although it could be neither promoted nor downloaded.

**Cause.** A finished attempt answered a repetition whether or not its model's coefficient file still existed.

**Fix.** The leader looks for that file when a request names a converged retrain. If no reachable replica has it, the attempt answers no
repetition, and a new one starts under the usual rules of order.

**Test.** `tests/nodes/coordinator/test_pruned_results.py`, for a pruned file.

**Cost.** A repetition reads one entry, and verifies an id model's file unless it is unchanged since its last verification; not measured.
