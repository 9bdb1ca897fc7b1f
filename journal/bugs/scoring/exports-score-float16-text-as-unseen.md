# The text of a float16 category scored as unseen

**Found by** a model that wrote none of the code, testing category identity with ONNX. A reviewing model found that `Model` and skops do the same.

**Symptom.** A model was trained on a float16 column with 0.1, 19.99 and 4.95. The texts that pandas writes for it, `0.1`, `19.98` and `4.95`,
scored as unseen, without an error. The exports also scored an `np.float16` in an object column as unseen, which `Model` matches.

**Cause.** A float16 is named by the shortest digits of the equal float32, such as `0.099975586`, and its own shortest digits were no alias.

**Fix.** The profile reports a float16 column or element. If every file with values has that type, training adds each category's shortest
text to `aliases`. The encoder links an alias whose value no category has to the category that `find_alias` derives it from. Earlier models have
no such alias, so they score as before, and a float32 or float64 category 0.099975586 does not match 0.1. An integer's alias matches only with its
exponent: `4.11e+03` is 4112, but the integer 4110 is unseen. An exact text such as `1.08e+03` has no alias, and
[the exports list it](exports-score-exact-float16-text-as-nan.md).

**Tests.** `test_shortest_text_of_a_narrow_float_matches_its_category` in `tests/model/test_category_identity.py`, and
`tests/model/test_inexact_types.py`.

**Cost.** `SplitProfile` has the optional field `inexact_types`. `format_version` is unchanged, so
[earlier readers accept the model and ignore the aliases](earlier-readers-ignore-inexact-aliases.md).

**Open.** The text is still unseen for a model that was stored earlier or trained on files of several types. Beside a float64 19.99, the number 19.98
may be a value of its own. A float16 integer above 2048 is unseen if its shortest digits have lost their exponent, as in `4110.0`.
`test_float16_beside_another_type_matches_its_shortest_text` is an expected failure.

**Closed** for new models by [category types](../../decisions/category-types.md), which also lists what remains.
