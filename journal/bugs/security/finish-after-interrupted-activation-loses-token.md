# `credential rotate finish` could delete the only copy of the operator's token

**Found by** a model that wrote none of the code, reading the rotation. A test then reproduced it.

**Cause.** `activate` wrote `authority.json` before `operator.token`. After an interruption between the two, `finish` deleted `operator.next.token` and
the token in `authority.json`, and the replicas accepted only that token.

**Fix.** `activate` and `finish` both write the tokens before `authority.json`, and `finish` deletes the `.next.token` files last.

**Test.** `test_finish_after_an_interrupted_activation_keeps_the_new_tokens` in `tests/security/test_rotation.py`.

**Cost.** None.
