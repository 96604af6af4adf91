# A dropped large request was resent too late

Entry: `recheck8-heap-3`. Found by a tester of the fix for [`limits5-2`](large-row-transactions-exhaust-a-small-heap.md), which caused it. [The memory plan](../memory-plan.md) later replaced the drop by a pause.

**Symptom.** Three clients put 26 MiB with the default timeout on healthy nodes of 384 MiB. In two runs of 45 s, 6 and 4 requests got `UNAVAILABLE`, and 14 and 27 committed. A retry commits.

**Cause.** A node at the limit of its `IncomingMessageBudget` drops a large request silently. `ResendTimer` delayed the first resend by the request's size, for over 5 s above 17 MiB.
This follows from the code; the drops were not traced.

**Fix.** The first delay has the bound of the later ones, 1.6 s. In one run, 1 request got `UNAVAILABLE` and 45 committed.

**What remains.** The resends can be dropped too, and a saturated link postpones them. The client then gets `UNAVAILABLE` at its timeout instead of `OVERLOADED`.
The receiver would have to report the drop, which needs a new message. That was not tried, and no test shows this remainder.
The simulated network has no `IncomingMessageBudget`, and on real nodes the drop depends on the timing of concurrent transfers.

**Test.** `ResendTimerTest`.

**Cost.** A request over 4.4 MB that is unanswered for 1.6 s on an unsaturated link is sent again, even if it is only slow.
