# A fault test read the age of the new model

**Found by** a model that read the tests for races, and forced each one. No CI failure has been traced to it.

**Cause.** `test_waiting_reader_whose_packets_are_dropped_fails_over_and_knows_its_model_age` compared the client's model age with the elapsed time after the second retrain.
If that retrain outlasted the reader's failover, the reader already had the new model. With each commit delayed by 1.5 s, the age was 0.007 s after 5.3 s.

**Fix.** The test reads the age while the first answers of that retrain are withheld. The age must have grown by the elapsed time, which implies the former bound.

**Test.** The same one. It passes with that delay.

**Cost.** None.
