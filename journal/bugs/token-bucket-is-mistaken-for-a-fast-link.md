# A token bucket was mistaken for a fast link

**Name:** `recheck2-core-3`. **Status:** fixed for buckets up to 256 KiB, open for larger ones. **Found by** a tester of the fixes in the core.

**Symptom.** Three idle nodes had uplinks of 10 Mbit/s with a token bucket of 64 KiB, and a round trip of 60 ms. Six sequential puts of 1 MB caused 25 and 21 elections in two runs,
with a queue of up to 0.82 s. No loss was seen. It was a regression: before the fragment window predicted its limit, that bucket caused none.

**Cause.** `FragmentWindow.predictLimitBytes` extrapolates the frames that arrive within 1 ms to 40 ms. A bucket passes the first window at line rate, so the limit jumps to `burstLimitBytes`.
On a new connection that was 1 MiB, which the link had never sustained. Heartbeats queued behind it.

**Fix.** `burstLimitBytes` starts at 64 KiB. With 3 s between the puts, the six caused 14 elections before, and none in two runs after.

| Longest queue in the model, 10 Mbit/s and 60 ms | 16 KiB | 64 KiB | 128 KiB | 256 KiB |
|---|--:|--:|--:|--:|
| Before | 121 ms | 790 ms | 803 ms | 792 ms |
| After | 52 ms | 107 ms | 211 ms | 416 ms |

**What remains.** Until a bucket is empty it cannot be told from a fast link, so the doubling window overshoots by about twice the bucket. Without an initial burst limit, 64 KiB still queued 102 ms.
Seven combinations of bucket and round trip stay under 127 ms. A second reader found no initial limit that reaches the goal of 50 ms.
Puts that follow each other within a second still moved the sender's leaderships once, as [a backlog does](link-backlogs-deposed-the-wrong-leaders.md), also with a bucket of 3 kB.

**Why no window avoids it.** A bucket can end at any byte, and until then its acknowledgements equal those of a fast link. All that is in flight at that moment then drains at the slow rate, ahead of any heartbeat on any connection. To queue under 127 ms at 10 Mbit/s and 60 ms, a sender could never have more than 234 kB in flight, which would limit every link with that round trip to 31 Mbit/s.

**A longer timeout.** A follower now waits for one more election timeout while fragments from its leader's node keep arriving; after that the leader steps down anyway. Behind a proxy with a bucket of 256 KiB, 10 Mbit/s and 60 ms, six puts of 1 MB moved the leaders in the one run before, and none in two runs after. Each of those two still had one round of pre-votes, which failed. A shard whose leader hangs while its node sends bulk data fails over 300 ms later.

**Tests.** `ElectionTest.bulkDataFromTheLeadersNodeExtendsTheTimeoutOnce`, `FragmentWindowTest.tokenBucketIsNotMistakenForAFastLink`, and two that are expected to fail: `largeTokenBucketDelaysNoHeartbeat` and `tokenBucketQueuesNoLongerThanAnyOtherLink`.

**Cost.** The first megabyte on a new connection waits four round trips instead of two, at 20 and at 60 ms. `megabyteOnAnIdleLinkWaitsForFewRoundTrips` now allows that.
