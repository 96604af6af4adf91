# Resends of waiting requests filled the leader's budget

Entry: `limits7-4`. Found by a tester of the limits.

**Symptom.** 40 puts of 500 KB waited for locks with a timeout of 60 s, after a node had forwarded them. These 20 MB held 70 MB of the leader's `buffer_budget`,
and all got UNKNOWN within 14 s. Release 0.3.0 has the bug too.

**Cause.** `Forwarder` resends an unanswered request at doubling intervals. The leader kept and reserved each copy until the original ended, and the refusal of a copy ended the request.

**Fix.** In `ForwardedRequestMemory`, forwarded requests with equal works share one `Work` and its reservation, so a copy reserves only its header. The 40 puts hold 20 MB and commit.

**Other senders.** The mistake was also in [the replies to a step](replies-to-resends-displaced-a-steps-results.md), [snapshot reads](resends-of-snapshot-reads-ran-again.md) and
[remote document calls](resends-accumulated-in-a-stalled-document-store.md). By reading: a participant drops the copy of a running request, and the metadata shard keeps no proposal.
Each copy of a feed read scans its page again, but waits for no lock.

**Test.** `ForwardingTest.resendsOfAWaitingRequestShareItsReservation`.

**Cost.** The leader hashes the commands of each forwarded request. The copies still cross the network, and one that meets `max_queued_requests` still ends its request with UNKNOWN.
