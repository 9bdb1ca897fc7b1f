# Hundreds of simultaneous listings starved the leader

[A run on 864 machines](../../measurements/full-size-0.5.md) got the leader evicted. Identical pages have shared their reads since, but different ones did not.

**Cause.** Each listing kept one task in the thread pool that commits and peers' requests also use, and held its page in memory meanwhile.

**Fix.** A replica reads two different pages at a time. A waiting listing leaves the queue every 2 s, and joins it again if its client is still connected.

**Measured.** 864 listings of different pages of 50 to 71 versions with 400 features went to the leader of three replicas, on two cores, once in each state. No run had an eviction.

| | Slowest `/readyz` | Failed probes | Slowest write | Peak memory | Listings |
|---|---|---|---|---|---|
| No limit | 6.6 s | 7 | 8.2 s | 1,568 MB | All answered within 74 s |
| The limit, without a timeout | 0.15 s | 0 | 0.3 s | 255 MB | All answered within 101 s |
| The limit, and 503 after 2 s | 0.34 s | 0 | 0.3 s | 220 MB | 18 succeeded, and all had ended within 2.8 s |

The second was rejected, because clients give up after 3 s and repeat their requests, so the queue would fill with abandoned ones.

The third was a regression: of 60 concurrent listings, 31 got 503, while release 0.5.0 answered all. The present rule has not been measured with 864 listings.

**Tests.** `test_listings_of_different_pages_are_limited_and_then_refused` in `tests/storage/test_log.py`, and `tests/nodes/coordinator/test_listing_queue.py`.

**Cost.** Under such a burst, listings wait, and not in the order of their arrival.
