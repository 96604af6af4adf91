# A token bucket is mistaken for a fast link

**Name:** `recheck2-core-3`. **Status:** open. **Found by** a tester of the fixes in the core.

**Symptom.** Three idle nodes had uplinks of 10 Mbit/s with a token bucket of 64 KiB, and a round trip of 60 ms. Six sequential puts of 1 MB caused 25 and 21 elections in two runs,
with a queue of up to 0.82 s. No loss was seen. A bucket of 3 kB caused no election. It is a regression: before the fragment window predicted its limit, the larger bucket caused none either.

**Cause.** `FragmentWindow.predictLimitBytes` extrapolates the frames that arrive within 1 ms to 40 ms. A bucket passes the first window at line rate, so the limit jumps to `burstLimitBytes`.
On a new connection that is `INITIAL_BURST_LIMIT_BYTES`, 1 MiB, which the link has never sustained. Heartbeats queue behind it.

**Suggested fix.** Start `burstLimitBytes` at about 64 KiB, so that only a sustained rate raises it, or limit each step to a small multiple of the acknowledged bytes.

**Test.** `FragmentWindowTest.tokenBucketIsNotMistakenForAFastLink`, expected to fail.
