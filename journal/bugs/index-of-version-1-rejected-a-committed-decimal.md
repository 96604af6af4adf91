# An index of version 1 rejected a committed decimal

`mongodb6-16`, found by a tester of MongoDB.

**Symptom.** `{"price": 12.50}` committed, and every flush failed.

**Cause.** `IndexDefinition` looked for known dangers, and never read `v`.

**Fix.** Options are on an allowlist, with `v: 2`. `attach` refuses any other index. One that is already there, or appears later, gives every write on its paths a dry run.

**Tests.** `DetachmentTest.indexThatCouldRejectACommitIsNotAttached`, `DeferredWritesTest.decimalIsRejectedBeforeTheVoteUnderAnIndexOfVersion1`.

**Cost.** Those dry runs.
