# A forwarded commit lost its large results

Entry: `core3-3`. Found by a tester of histories.

**Symptom.** A transaction read and deleted a document of 1.2 MB. It was sent once, through a node that did not lead its coordinator shard, and waited 0.8 s
for a lock. It got COMMITTED with `results_omitted`, so the value was gone. So did an interactive `commit`, and one without an id got RETRY.
Release 0.3.0 omits the results too.

**Cause.** `Forwarder` resends after 500 ms. The copy was answered from the stored outcome, which keeps 64 KiB of results, and that small reply overtook the original's.

**Fix.** While another send is unanswered, `Forwarder` keeps such a reply as a fallback. It returns the fallback after 5 s (longer on a saturated link) or at the
request's deadline. Large results are still omitted if their only reply is lost, or later than that.

**Rejected.** Giving deferred copies the original's reply would send up to 32 MiB for each, and would miss a copy that is sent while the reply is in transit.

**Tests.** In `ForwardingTest`: `largeResultsArriveAlthoughTheReplyToAResendArrivesFirst` and `commitWhoseLargeResultsAreLostIsReportedWithoutThem`.

**Cost.** If the reply with the results is lost, COMMITTED with `results_omitted` arrives later by that wait.
