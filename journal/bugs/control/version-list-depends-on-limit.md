# The version list of a recreated model depended on `limit`

**Found by** a model that wrote none of the code, following leads from reading it. With `limit=100` it had the publications from before the deletion,
and with `limit=4` it ended there.

**Cause.** The list continues from the model's state in a page's oldest entry, which is empty after a deletion. It passed a deletion only inside one
page.

**Fix.** It always ends at the deletion. To continue would take a scan of the whole history, because no later entry refers to an earlier version of
that model.

**Test.** `tests/cli/test_model_deletion.py`.

**Cost.** Earlier versions are listed only with a `before` at or below the deletion. They stay readable by number.
