# On Azure, a fast local clock hides a rewrite within one second

Inferred from the manual's caveat by a model that wrote none of the code, and then reproduced on Azurite.

**Symptom.** With the local clock 60 s ahead, rewrites of a file to the same size were listed with one version, so cached rows would be trained on.
A file that was named directly had that fault with any clock.

**Cause.** A version is a whole second of the server's clock. A listing waited for the end of that second by the local clock, and `find_file` did not wait.

**Fix.** The first time that a process sees a newer modification time, it waits for one second, which needs no clock comparison. The server has already
stated that time, so its second has then ended, and any later rewrite gets another version.

**Why not the ETag.** Arrow neither lists it nor reads conditionally, so it needs a second client with its own credential rules. It would also change
every version, and during an upgrade the workers of 0.5.0 would skip their check of a file that has an ETag.

**Test.** `test_azure_versions_do_not_depend_on_the_local_clock` in `tests/datasets/test_cloud_stores.py`.

**Cost.** Each process waits 1 s for each newer time, usually once or twice for a new snapshot, also if its files are minutes old. The effect on a retrain is not measured.
