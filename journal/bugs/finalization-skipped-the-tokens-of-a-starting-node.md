# The finalization skipped the tokens of a starting node

`repairs9-3`, found by a tester. The remainder of [the check of every token file](finalization-checked-one-token-file.md).

**Symptom.** A finalization right after the start of the last node succeeded, although a token had no id prefix there. Its writes through that node were then denied.

**Cause.** A node without a heartbeat counted as one without warnings, while the survey of versions waited for it. Its first heartbeats also preceded the first reading of its warnings.

**Fix.** A node has its warnings before its first heartbeat. A cluster with tokens refuses the finalization while a member is unreachable or runs an earlier release.

**Test.** `TokenUpgradeTest.finalizationIsRefusedUntilEveryNodeHasReportedItsTokens`. Only the script exercises the first heartbeat.

**Cost.** In a cluster with tokens, the finalization no longer waits up to 2 s for a starting node. It gets UNAVAILABLE, and must be repeated.
