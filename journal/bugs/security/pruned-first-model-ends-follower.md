# A new follower ended if its first id model was deleted and pruned during the download

**Found by** a model that wrote none of the code, testing a change of the client. With one replica paused, 2 to 6 of 15 followers raised `NotFoundError`.

**Cause.** After the download's 404, the client read the channel again. Without a seen version it sent no `after`, so the answer was a 404, as for a wrong URL.

**Fix.** That read sends `after=0`, and its 204 counts as a deletion, after which a follower waits.

**Test.** `test_new_follower_waits_if_its_first_model_is_deleted_and_pruned_during_the_download` in `tests/client/test_confirmation.py`.

**Cost.** None.
