# A transaction that got RETRY commits if the network repeats its forwarded request

Entry: `core7-4`. Found by a tester of the core.

It needs a middlebox that duplicates a frame between nodes, which TCP and TLS do not. Nothing applies twice, and both halves commit.

**Symptom.** A coordinator refused a transaction's only send, and the client got RETRY. A proxy then repeated the frame, and the id committed.

**Cause.** The gateway counts only its own sends, and the leader kept no record of a refused one.

**Fix.** The node that receives forwarded requests keeps one bit for each call id, in pages of 4,096 ids, and ignores a copy. The gateway's own resends have new ids.

**Rejected.** A window for each sender that drops everything older: small requests overtake a large one, which could then never arrive in time.

**Test.** `ForwardingTest.copyOfARefusedRequestCommitsNothing`.

**Cost.** One lookup for each forwarded request, and at most 2 MiB. A copy is not recognized after 16 million later calls, or after a restart of the receiver.
