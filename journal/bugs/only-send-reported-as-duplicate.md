# The only send of an id was reported as a duplicate

`history-6`, found by a tester who checked recorded histories.

**How it showed.** During a graceful restart, ids that were sent once got `"duplicate": true`.

**Cause.** The gateway resends after a change of leader, and the new leader found the outcome of the gateway's own first copy.

**Fix.** The gateway gives each call a 32-bit id from a counter with a random start. The outcome stores it, and a copy with that id is no duplicate.

**Test.** `OutcomeTest.onlySendIsNoDuplicateAfterTheGatewayResentIt`.

**Cost.** Four bytes in each one-shot outcome and forwarded request. A true duplicate through another node has the same call id once in 2^32 cases; it then lacks the flag, and still applies nothing.
