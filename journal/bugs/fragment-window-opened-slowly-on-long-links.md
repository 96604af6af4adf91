# The fragment window opened slowly on links with a long round trip

A regression from [pacing bulk data](../../docs/internals/leadership.md#slow-links), found when that fix was rechecked.

| Round trip of 60 ms | 0.3.0 | Before | After |
|---|---|---|---|
| Five puts of 1 MB on idle links | 0.22 to 0.30 s | 0.84 to 1.2 s | 0.23 to 0.67 s in three runs, median 0.41 s |
| Wait of a batch of 60 kB among 4 MB/s of small ones, in the model of a link | no window | 120 ms | 0 |

At 6,000 check-ins a second and that round trip, the median is now 203 ms and the 99th percentile 561 ms. A build that paces no batch had 207 and 573 ms.

**Cause.** After half a second without fragments the window restarted from 16 KiB and only doubled with each round trip. Small messages did not count as evidence of bandwidth,
although they queue behind a larger batch for their address.

**Fix.** The window is at least the recent unfragmented traffic, and what 5 Mbit/s deliver in a round trip. If the first frames arrive together, it returns to its earlier size in one step.

**What failed on the way.** A step to the full product of bandwidth and round trip queued 75 ms on a link of 10 Mbit/s. The step is now what drains in 40 ms.

**Tests.** `FragmentWindowTest.megabyteOnAnIdleLinkWaitsForFewRoundTrips` and `occasionalLargeBatchesOfOrdinaryTrafficDoNotWait`.

**Cost.** At 60 ms, a large message on an idle link still waits one round trip for each hop, and [four](token-bucket-is-mistaken-for-a-fast-link.md) on a new connection; at 20 ms, up to three and four. Without that probe, a link that has
become slow while idle would delay heartbeats past the election timeout.
