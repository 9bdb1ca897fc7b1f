# A failed fault run discarded its recorded traffic

**Found by.** A model that wrote none of the code, reviewing the fault suite.

**Symptom.** A reported violation of P1 could only be explained by inference, since the checker's input was gone.

**Cause.** The history existed only in memory.

**Fix.** Every trial writes `traffic.pickle` to its directory, also when its scenario raises. As before, only the directory of a
failed run is kept.

**Test.** `test_traffic_is_saved_when_a_scenario_raises`.

**Cost.** One file write for each trial. Not measured.
