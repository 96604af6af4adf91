# A policy that was set under a fast clock deleted fresh rows

`transfer6-10`, found by a tester of transfers.

**Symptom.** `set-expiry --after 1d` ran while the clock was two days ahead for 10 s, and rows of the last minute were deleted.

**Cause.** A policy's shards accept the time of its change at once.

**Fix.** Setting or resuming a table's policy is refused for 10 minutes after the node has seen most clocks jump ahead against its monotonic time. It is also refused if the node's clock is 10 minutes
ahead of the time that the Java client sends. After those 10 minutes the policy starts at the time before the jump, and catches up by one second each second, like a policy that predates the jump. Only `expiry resume` of a running policy skips that.

**Impossible.** A node that starts under clocks which are two days ahead has the same disk and the same readings as one that was off for two days. In the second case the rows have expired and must go, so they go in the first.
`RecordExpiryTest.rowPolicyDeletesNoFreshRowAfterAStartUnderFastClocks` shows that, and is expected to fail.

**Tests.** `RecordExpiryTest.rowPolicyIsRefusedWhileAllClocksHaveJustJumpedAhead`, `rowPolicyDeletesNoFreshRowAfterAllClocksWereAheadFor11Minutes`, `ClockJumpDetectorTest`, `RawGrpcTest.expiryIsNotResumedWhileTheNodesClockIsAheadOfTheCallers`.

**Cost.** The change also waits 10 minutes after slow clocks were corrected, or a machine was suspended. Its deletions are then late by up to the size of that step, until `expiry resume`.
