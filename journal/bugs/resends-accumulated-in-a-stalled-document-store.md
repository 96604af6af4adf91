# Resends accumulated in a stalled document store

Entry: `resends-3`. Found by the developer who fixed [`limits7-4`](resends-of-waiting-requests-filled-the-budget.md), and shown in a unit test only.

**Symptom.** A store that stalled for 20 s held 20 calls for one write and one read. Only `document_participant_placement=coordinator` uses this path.

**Cause.** `RemoteDocumentStore` resends at least every 3.2 s. `DocumentStoreServer` recognized only the copies of possibly stale gets, so each copy of a write kept its own patch.

**Fix.** The server ignores the resend of any pending call.

**Test.** `RemoteDocumentStoreTest.resendsOfPendingCallsDoNotReachAStalledStore`.

**Cost.** One hash table entry for each pending call, with that placement. Not measured.
