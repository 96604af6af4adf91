# A write group committed a write that MongoDB cannot store

Entry: `core3-5`. Found by a tester of histories.

**Symptom.** Of three concurrent puts of one document, the second had a number of 41 digits. It was COMMITTED and in the feed, although alone it aborts with
TYPE_MISMATCH. The stored data was right. Release 0.3.0 has the bug too.

**Cause.** Only the group's final patch was validated, and a put or delete discards the earlier edits from it. The checks of the whole body, its size in MongoDB
and the index restrictions, ran only on the final body, from which a later member's `set` or `unset` could have removed the violation.

**Fix.** In a write group, a draft is validated before a put or delete discards it. `IntermediateBodyCheck` covers the bodies between edits: each consists of parts of
the final body and of values that later edits remove, so the limits are checked on the sum of those. If the sum fails, or an edit turns an object into a BSON
scalar, the participant rejects one member. That member runs again alone, which gives its exact outcome, so the bound aborts no valid write.

**Rejected.** Validating after each member would encode the whole body up to 256 times under the document's lock.

**Tests.** `GroupValidationTest`, and the three tests of `DeferredWritesTest` whose names start with `group`.

**Cost.** With MongoDB, one more validation for each put or delete that follows another write of its document in a group, and one encoding of each value that a group removes.
Concurrent edits of a document that is within those values' size of a limit run one at a time.

**Measured.** 24 clients set one indexed member, and three more set it to a `$symbol` that the index refuses. Of the refused kind, 588 of 742 committed before the fix, and 0 of 762 after it.
Without those three, a document of 400 KB took 258 writes a second before, and 137 and 174 after. The runs were neither alternated nor on idle cores.
