# A transaction that got RETRY commits if the network repeats its forwarded request

Entry: `core7-4`. Found by a tester of the core.

**Open.** It needs a middlebox that duplicates a frame between nodes, which TCP and TLS do not. Nothing applies twice, and both halves commit.

**Symptom.** A coordinator refused a transaction's only send, and the client got RETRY. A proxy then repeated the frame, and the id committed.

**Cause.** The gateway counts only its own sends, and the leader keeps no record of a refused one.

**Tests.** `ForwardingTest.copyOfARefusedRequestCommitsNothing`, which is expected to fail.

**Next.** No fix has been tried. A sliding window over each sender's call ids would recognize copies in constant memory, where a record of each refusal would grow under overload.
