# Bugs: scoring and exports

- [`evaluate --by` refused a column that was added to a table](added-column-is-no-segment.md)
- [A table's added column is refused in an earlier partition (open)](added-column-is-refused-in-earlier-partition.md)
- [Distinct binary ids shared one coefficient](binary-ids-share-a-coefficient.md)
- [One blank cell made padded binary text score as unseen](blank-cell-makes-padded-text-binary.md)
- [Concurrent saves left a model without its coefficient file](concurrent-saves-remove-coefficient-file.md)
- [One category with a control byte made the padding of all categories count](control-byte-makes-padding-count.md)
- [A cross scored the cell 1 of a boolean column as unseen](cross-ignores-type-of-feature.md)
- [Integer ids that a CSV writer spelled as floats scored as unseen](csv-float-spelling-of-id-is-unseen.md)
- [`NA` among the integer ids of a CSV file is an id (open)](csv-na-is-an-id.md)
- [A connection that was cut inside the headers ended `follow_models`](cut-in-headers-ends-follower.md)
- [A damaged cache file was served as the confirmed model](damaged-cache-file-is-confirmed.md)
- [A decimal vector's categorical element got a wrong value](decimal-vector-element-gets-wrong-category.md)
- [The score of a vector of Python decimals depends on the other rows](decimal-vector-score-depends-on-batch.md)
- [After `model delete`, a client reported an outage](deleted-model-reported-as-outage.md)
- [Saving a dense model over an id model left the coefficient file](dense-save-keeps-coefficient-file.md)
- [Earlier releases score a model with inexact aliases differently](earlier-readers-ignore-inexact-aliases.md)
- [An empty file made `evaluate` require the weight column](empty-file-selects-weight-column.md)
- [Equal categories in two files became two](equal-categories-split-across-files.md)
- [The estimator ignored `coef_` and `intercept_`, and kept part of a failed fit](estimator-ignores-assigned-attributes.md)
- [`evaluate` dropped all weights if the first file had none](evaluate-drops-weights-of-later-files.md)
- [`evaluate` refused a column that only some files had, unless training met a null in it](evaluate-refuses-absent-column.md)
- [One file with `1` and `1.00` made the files that store integers invalid](exact-text-refuses-numeric-files.md)
- [The exports take an `np.float32` in an object column for another id (partly open)](exports-match-float32-object-to-identifier.md)
- [The exports scored NaN for the exact text of a float16 from 1000](exports-score-exact-float16-text-as-nan.md)
- [The text of a float16 category scored as unseen](exports-score-float16-text-as-unseen.md)
- [The exports scored NaN for a float near a category](exports-score-nan-for-adjacent-float.md)
- [The exports scored NaN for an integer with an exponent](exports-score-nan-for-exponents.md)
- [The exports scored NaN for a padded spelling of a category (partly open)](exports-score-nan-for-padded-spelling.md)
- [The exports scored a padded, rounded identifier as unseen](exports-score-padded-rounded-identifier-as-unseen.md)
- [The exports scored a float32 id above 2^24](exports-score-rounded-floats.md)
- [The exports scored the training file's own categories as unseen](exports-score-training-categories-as-unseen.md)
- [The exports scored an unlisted spelling of a category as unseen](exports-score-unlisted-spelling-as-unseen.md)
- [A float16 vector beside Python integers is truncated](float16-vector-beside-integers-is-truncated.md)
- [A float32 category above 2^24 scored as unseen in a CSV file](float32-category-differs-in-csv.md)
- [One float32 file merged the integer ids of other files](float32-file-merges-integer-ids.md)
- [Two float64 values with one float32 text became one category](float64-values-share-a-float32-text.md)
- [A follower confirmed a deleted model](follower-confirms-deleted-model.md)
- [A fork during a cache write hung the child](fork-during-cache-write-hangs-child.md)
- [A fork while another thread built the id index hung the child](fork-during-first-score-hangs-child.md)
- [A hard link made `predict` fail](hard-link-during-predict-fails-it.md)
- [An id model's start during an outage took up to 15 s instead of 4](id-model-start-waits-for-frozen-replicas.md)
- [Id models of release 0.5.0 confuse or miss binary ids, UUIDs, crossed booleans and lists in CSV text (open)](id-models-of-0-5-lack-column-types.md)
- [`Model` scored a member of an `(int, Enum)` class as unseen](integer-enumeration-scores-as-unseen.md)
- [The 95% interval of `evaluate --baseline` covered 67% if the models differed in a rare feature](interval-is-too-narrow-for-rare-feature.md)
- [The interval of `evaluate --baseline` had no width in a segment without a differing row](interval-without-differing-row-has-no-width.md)
- [`predict` took 2.9 GB for a 5 MB file if the model crossed two lists](list-cross-expands-whole-row-group.md)
- [A list of candidates in a cross-only column was scored as one row](list-in-cross-only-column-is-one-row.md)
- [`predict` scored a list in a CSV file as one unseen id](list-in-csv-is-one-unseen-id.md)
- [`Model` scored the masked elements of a vector](masked-vector-element-is-scored.md)
- [`Model` read `1.520` as a fraction in a column of decimal commas](model-reads-thousands-separator-as-decimal.md)
- [`Model` scored a null in a dictionary column as another value](model-scores-null-in-dictionary-column-as-another-value.md)
- [A named tuple was scored by index](named-tuple-is-scored-by-index.md)
- [A file without any id changed the text ids of the other files](null-column-changes-text-ids.md)
- [One row was refused if its vector was `pd.NA` or an Arrow scalar](null-vector-of-one-row-is-refused.md)
- [An older hour's type changed the newest hour's text ids](older-hour-changes-text-ids.md)
- [The ONNX export failed for a category with spaces on both sides](onnx-export-fails-for-padded-category.md)
- [Ordinary decimals in a vector got no alias](ordinary-decimal-elements-get-no-alias.md)
- [One row of another segment made a segment's interval 360 times as wide](other-segment-inflates-interval.md)
- [Packed integers that spell padded text are one category (open)](packed-integers-that-end-in-a-space.md)
- [The packed integer 0 and a null were one category](packed-zero-is-missing.md)
- [Binary categories that differed in padding bytes were one category](padding-bytes-merge-binary-categories.md)
- [`Model` merged distinct cells of a long pandas column](pandas-merges-cells-of-long-frame.md)
- [`predict --keep` altered the cells of a later file](predict-alters-kept-column-of-later-file.md)
- [`predict` dropped a CSV file's last rows if all their cells were missing](predict-drops-last-rows-with-missing-cells.md)
- [`predict` mixed two versions of a replaced file](predict-mixes-versions-of-replaced-file.md)
- [The manual did not define the order of a directory's scores](predict-orders-part-10-before-part-2.md)
- [`predict` printed part of its output before it failed](predict-prints-partial-output-after-invalid-row.md)
- [`predict` refused a spreadsheet's trailing empty rows](predict-refuses-trailing-empty-rows.md)
- [`predict --keep` failed on a table's column that was promoted to a wider type](promoted-column-cannot-be-kept.md)
- [A proxy's 408 or 429 ended `follow_models`](proxy-refusal-ends-follower.md)
- [`get_model()` reported an outage if its version was pruned before the download](pruned-version-reported-as-outage.md)
- [A replaced model stayed confirmed while its successor could not be downloaded](replaced-model-stays-confirmed.md)
- [An id that its writer rounded passes as another id](rounded-id-without-exponent.md)
- [One row was refused if its sparse vector was a SciPy matrix](row-with-sparse-matrix-is-refused.md)
- [One row was refused if its scalars were struct fields and it had a list of ids](row-with-struct-and-id-list-is-refused.md)
- [One row was refused if an id field was an element of a vector](row-with-vector-element-id-is-refused.md)
- [`evaluate --by` split a flag's categories by the files' column types](segments-split-by-column-type.md)
- [`served_evaluation` differed from `evaluate` if some files lacked a column](served-evaluation-fills-absent-column-with-mean.md)
- [`served_evaluation` ignored a column that only unsampled files have (open for a slow worker without a root)](served-evaluation-misses-unsampled-column.md)
- [A single vector of missing elements counts as several rows](single-row-of-missing-elements-counts-as-rows.md)
- [`Model` refuses a single row whose vector has decimals or booleans](single-row-with-decimal-vector-is-refused.md)
- [A no-break space in a numeric category ended the skops export](skops-export-crashes-on-no-break-space.md)
- [No skops export could be made for the categories `1.1` and `1.10`](skops-export-fails-for-version-number-categories.md)
- [The skops export refused a frame whose numeric columns were all boolean](skops-export-refuses-boolean-columns.md)
- [The skops export scored `None` as 0](skops-export-scores-null-numeric-cell-as-zero.md)
- [The skops export scored a nullable float32 id from 2^24](skops-scores-rounded-nullable-float.md)
- [A model of 0.3.0 scores a category with a CSV escape as unseen](stored-model-scores-escaped-csv-differently.md)
- [`sweep` compared candidates of different files](sweep-compares-candidates-on-different-rows.md)
- [One text file merges the packed ids that spell padded text (open)](text-file-merges-packed-ids.md)
- [A file outside the sampled schemas had other ids for the same values](unsampled-file-has-other-ids.md)
- [Models of release 0.4.0 or earlier confuse or miss float categories](untyped-models-miss-float-categories.md)
- [UUID ids scored as unseen when they arrived as text](uuid-id-scores-as-unseen.md)
- [An id model scored a decimal column as unseen once its scale had been widened (open in the gate)](widened-decimal-hides-trained-ids.md)
- [A window had two ids for one value if its snapshots differed in the column's type](window-has-two-ids-for-one-value.md)
- [`revert_model` returned an id model that could not score](written-id-model-cannot-score.md)
- [The texts `1.000` and `1` are one category (open)](zero-decimals-merge-categories.md)
- [A list of mappings was scored as a matrix of its keys](list-of-mappings-scores-its-keys.md)
- [An id in Java's float spelling scored as unseen](java-float-spelling-of-id-is-unseen.md)
