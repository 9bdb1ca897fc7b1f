# The manual's estimate of `--minimum-version` reused a version number

**Found by** a model that wrote none of the code, restoring by the manual after a deletion and a revert. Version 22 then named another model.

**Cause.** The estimate omitted `model delete` and `model prune`, each of which takes a number.

**Fix.** The manual counts both.

**Test.** None in the suite, because only the manual changed. The script that found it has the old estimate written in, and passes with the new one.

**Cost.** None.
