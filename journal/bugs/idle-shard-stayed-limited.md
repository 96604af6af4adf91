# An idle shard stayed limited after a short fault

Entries: `recheck8-backlog-1` and `recheck8-backlog-2`. Found by a tester of [the limit for congested shards](goodput-collapses-under-a-backlog.md#fix), which caused both. No release has them.

**Symptom.** With a round trip of 240 ms to the stores, a latency spike of 4 s started the limit. Of a burst of 200 transactions every 3 s, 182 were still refused after 149 s.

**Cause.** The shard's estimated rate decayed between the bursts, so each found the smallest window. Its refusals and its slow probe then extended the limit.

**Fix.** The rate decays only while requests are queued. The refusals fell from 158 to 4 over five bursts, and none came after 14 s, in one run.

**Tests.** `CongestionWindowTest.burstsOverALongRoundTripRegainTheirSize`. `answeredProbesReopenTheWindowWithinASecond` relied on the decay for its setup, and now keeps a request queued; its assertions are unchanged.

**Cost of the limit that remains.** The tester's script still fails, because it allows no refusal at all after the fault.
`CongestionWindowTest.idleParticipantAdmitsABurstAfterAShortPause` shows these refusals, and was expected to fail.
During a backlog, a transaction on many shards is refused even if its timeout is long: 116 of 239 with 40 writes, where earlier code committed all but one of those that it answered.
After a spike, a steady round trip of 600 ms got 15 to 18% of a light load refused, before this fix. All these refusals are RETRY.
With a steady 20 transactions a second beside the bursts, the shard is never idle, and a second tester saw refusals for 95 s (`recheck9-backlog-1`).

**Later.** [Credits](../credits.md) replaced the congestion window, and `CreditWindowTest` its tests.
