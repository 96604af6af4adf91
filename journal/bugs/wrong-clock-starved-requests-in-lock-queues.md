# A wrong clock starved requests in lock queues

`recheck-locks-1`, found by a tester of the fixes. The [common order of the queues](convoy-on-busy-keys-after-an-outage.md) caused it.

**How it showed.** With one node's clock 2 s ahead, its writes of a busy row took 1.1 s instead of 0.14 s, and all failed with `timeout_ms` 900. A clock that was behind starved the other nodes.

**Cause.** Queues compared the Unix times of different coordinators, and accepted an error of 1 s at each key.

**Fix.** A participant measures each coordinator node's offset from its own monotonic clock, as the recent minimum of arrival time minus send time, and corrects all but 25 ms of it (`ClockOffsets`).
Correct clocks get no correction, so all shards still agree on their order. The skewed node's writes now take 0.14 s.

**Test.** `LockOrderTest.wrongClockLetsNoLaterRequestOvertakeAWaiter`.

**Cost.** One hash lookup for each `Execute`. With a skew or a network delay over 25 ms, two shards can order nearly simultaneous steps differently, which the deadlock detector resolves.
For up to 2 s after a clock is set back, its requests still overtake others by up to 1 s.
