# A policy that was set under a fast clock deleted fresh rows

`transfer6-10`, found by a tester of transfers.

**Symptom.** `set-expiry --after 1d` ran while the clock was two days ahead for 10 s, and rows of the last minute were deleted.

**Cause.** A policy's shards accept the time of its change at once.

**Fix.** Setting or resuming a table's policy is refused for 10 minutes after the node has seen most clocks jump ahead against its monotonic time. It is also refused if the node's clock is 10 minutes
ahead of the time that the Java client sends. Clocks that have all been ahead for longer, the caller's included, leave no evidence. `RecordExpiryTest.rowPolicyDeletesNoFreshRowAfterAllClocksWereAheadFor11Minutes` shows that, and is expected to fail.

**Tests.** `RecordExpiryTest.rowPolicyIsRefusedWhileAllClocksHaveJustJumpedAhead`, `ClockJumpDetectorTest`, `RawGrpcTest.expiryIsNotResumedWhileTheNodesClockIsAheadOfTheCallers`.

**Cost.** The change also waits 10 minutes after slow clocks were corrected, or a machine was suspended.
