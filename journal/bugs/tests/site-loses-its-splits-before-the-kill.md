# The site of a fault test lost its splits before it was killed

**Found by** a model that read the tests for races, and forced each one. No CI failure has been traced to it.

**Cause.** `test_splits_of_a_whole_site_move_in_the_middle_of_a_retrain` needs splits that only one site has answered in round 2. With that site's answers delayed by 1.5 s, speculative tasks took all of them.

**Fix.** The test withholds the speculative parts of rounds 1 and 2. The other sites must answer round 3 for every split that the site sent in round 2, which includes the former set.

**Test.** The same one. It passes with that delay.

**Cost.** None.
