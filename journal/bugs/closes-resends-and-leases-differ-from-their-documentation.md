# Closes, resends and leases differ from their documentation

A tester of earlier leads found the first four (`leads-2`). A developer found the last by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an UNKNOWN commit, the locks stayed for the whole lease. | `Transaction.close` sent Abandon only after RETRY. | It does after UNKNOWN too. A commit that has arrived continues. | `HandleCloseTest` |
| A snapshot that was closed on an interrupted thread stayed open. | A blocking call sends nothing on such a thread. | The request is submitted, and the interrupt ends only the wait. | `HandleCloseTest` |
| With `resend(false)`, a schema change was sent 55 times. | `UnaryCaller` ignored the option, and so did the new token after `STALE_CHANGE`. | A change goes to another node only if it had no connection. | `SchemaChangeOptionsTest` |
| INVALID steps did not restart the lease. | The gateway refuses them. The leader saw only a `CheckId`, or nothing if the transaction had no id or the error did not depend on the schemas. | `CheckId` renews the lease of its attempt, and the gateway sends one for each step that it cannot bind. | `LeaseRenewalTest` |
| A change with an expired token was resent until its timeout, which is 15 minutes for an attachment or a change of bounds. | `EXPIRED` has the status UNKNOWN. | The call ends with the first such reply. | `SchemaChangeOptionsTest.expiredChangeIsNotResent` |

Renewing the lease in the leader alone fixed one of the four cases of `LeaseRenewalTest`.

**Cost.** The reply to an INVALID step waits for a round trip to the leader, with a timeout of 500 ms.
