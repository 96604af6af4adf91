# The replies to resends displaced a step's results

Entry: `resends-1`. Found by the developer who fixed [`limits7-4`](resends-of-waiting-requests-filled-the-budget.md).

**Symptom.** On heaps of 384 MiB, a forwarded `execute` step waited 18 s for locks and then read 20 MB. It got RETRY 13 s later: its results "were discarded".

**Cause.** Each of the gateway's resends waited behind the step and got the results too, and `Forwarder` accepted only the reply to the latest.
By reading, the full send queue dropped that one. The next resend came after the 10 s for which large results are kept.

**Fix.** `Forwarder` accepts a step's results from any send. If they exceed 1 KiB, a waiting copy gets `NOT_LEADER` instead, like the copy of a read.
A gateway that still lacks the results then resends at once, and restarts its backoff.

**What failed.** With the first change alone, 7 of 40 concurrent steps that each read 500 KB still got RETRY. With both, all succeed.

**Tests.** In `ForwardingTest`: `stepThatWaitsPastResendsIsAnsweredByItsFirstReply` and `stepResultsAreSentOnceAndRepeatedSoonIfThatReplyIsLost`.

**Cost.** None added. The results are still sent twice if the small reply overtakes them.
