# A delete in a renamed collection was never found

`mongodb-8`, found by a tester of MongoDB.

**Symptom.** After a rename, a delete and a rename back, service resumed and the committed document read as absent.

**Cause.** The change stream selects writes by the collection's name, while the check that a collection is intact uses its UUID, which a rename keeps.

**Fix.** A rename from or to a managed name is a finding, which stops the collection until an operator accepts it.

**Test.** `DeferredWritesTest.deleteWhileTheCollectionHasAnotherNameStopsIt`.

**Cost.** A harmless rename and rename back needs that acceptance too.
