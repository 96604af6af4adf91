# A resend ignored its timeout, and resent reads took locks

`history-8`, found by the tester who checked recorded histories. A developer noticed the resent reads while fixing [their rollback](one-shot-read-could-not-be-aborted.md).

**How it showed.** A resend with a timeout of 500 ms was answered after 11 s, when the first copy's lock wait ended. A read that a gateway had forwarded
joined the lock queue again with each resend, after 0.5, 1.5 and 3.5 s.

**Cause.** A call that `Transaction.defer` held back had no timer, and the check of a read's id did not carry the read's timeout. A read has no id by which a copy could find it.

**Fix.** A deferred call gets UNKNOWN at its deadline, unless the running call's deadline follows within 100 ms: its refusal names the key. That covers repeated steps, `begin` and reads with the id.
`RunningReads` finds a read by its gateway's call id, and the copy is deferred like any other.

**Option not taken.** A copy never gets the original's results. Call ids have 32 bits and two gateways can use the same, which would then be a wrong answer. If the original's reply is lost, the read runs again.

**Tests.** `ResendTimeoutTest`, and in `ForwardingTest` `resendsOfASlowReadTakeNoLocks` and `slowReadWhoseReplyIsLostRunsAgain`.

**Cost.** One hash table entry for each running read.
