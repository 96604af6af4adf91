# A resend through a node with a stale catalog got a wrong answer

Entry: `core3-1`. Found by a tester of histories.

**Symptom.** A node was paused while a collection was recreated, and while one column was dropped and another took its name. Transactions that committed afterwards
were resent through that node. They got ID_CONFLICT, or results with the dropped column's value. Release 0.3.0 has the bug too.

**Cause.** The coordinator checked the catalog fence only for an id without an outcome. So the gateway computed the fingerprint and decoded the stored results with its old catalog.

**Fix.** A request for a stored outcome must pass the fence too, or its gateway binds it again. Copies of the deciding call are exempt,
since its catalog was current when it ran, and a later rename must not cost it its results.

**What failed.** The first version said RETRY for a committed id if the node could not read the metadata. `RefusalTest` showed that. It now says UNKNOWN.

**Tests.** `ColumnChangeIsolationTest.resendThroughANodeWithAStaleCatalogGetsTheOriginalResults`, and for the exemption
`ForwardingTest.commitWhoseReplyIsLostBeforeARenameKeepsItsResults`.

**Cost.** 4 bytes for the call id in an interactive commit's request and outcome. A stale node answers a resend only once it can read the metadata.
