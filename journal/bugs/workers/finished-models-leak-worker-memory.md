# Each model name leaked about 12 MB in every worker

**Found by** a model that wrote none of the code, testing consecutive models on real processes.

**Symptom.** After 60 models of 400 features were trained and deleted, a worker with a limit of 100 MB had 1,005 MB.

**Cause.** A slot kept its last request, vectors, answers and matrices in case its connection returned. Every node's reference cache grew by two for each name.

**Fix.** An ended slot frees those as soon as another slot gets a request, or a preload starts. The reference cache grows only with the slots that have requests at the same time.
The peak is now 277 MB after 10 models, and 285 MB after 60. A slot still keeps its listing and its split keys, which later retrains use to report cached splits.

**Tests.** `test_finished_models_free_their_requests_and_matrices` and `test_references_are_kept_only_for_as_many_models_as_run_at_once` in `tests/nodes/worker/test_model_memory.py`.

**Cost.** If over four models take turns, each downloads its reference again. A slot that returns after another slot's request evaluates its round again. Not measured.
