# A request with a cursor of a recreated collection got INVALID

Entry: `core3-6`. Found by a tester of histories.

**Symptom.** A transaction with a `document.scan` cursor and a row write committed. After the collection was recreated, its resend got INVALID without the outcome.
A node that had missed the recreation also refused valid cursors of the new collection. Release 0.3.0 has the bug too.

**Cause.** A cursor contains its collection's id, but `RequestBinder.dependsOnSchemas` treated its errors as independent of the schemas.
So the gateway neither fetched the catalog nor checked the id.

**Fix.** Every error of a `document.scan` with a cursor depends on the schemas.

**Test.** `UncomparableResendTest.requestWithACursorOfARecreatedCollectionReportsTheCommit`.

**Cost.** An invalid scan with a cursor takes one read of the metadata and one check of its id.
