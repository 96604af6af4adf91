# A unique index with the `_id` and a collation was attached

`mongodb6-6`, found by a tester of MongoDB.

**Symptom.** `Alice` committed beside `alice`, and could never be flushed.

**Cause.** An index with the `_id` was assumed to have no duplicates, which a collation makes false.

**Fix.** The exemption needs an index without a collation, so `attach` refuses this one. On a collection that is already attached, the duplicate is an unstorable document, which can be deleted.

**Tests.** `DetachmentTest.indexThatCouldRejectACommitIsNotAttached`.

**Cost.** None.
