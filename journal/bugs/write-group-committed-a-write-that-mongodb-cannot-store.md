# A write group committed a write that MongoDB cannot store

Entry: `core3-5`. Found by a tester of histories. Fixed for a later put or delete, and open for a later edit.

**Symptom.** Of three concurrent puts of one document, the second had a number of 41 digits. It was COMMITTED and in the feed, although alone it aborts with
TYPE_MISMATCH. The stored data was right. Release 0.3.0 has the bug too.

**Cause.** Only the group's final patch was validated, and a put or delete discards the earlier edits from it.

**Fix.** In a write group, a draft is validated before a put or delete discards it. So every edit of every member is validated. The rejected member runs again alone.

**Open.** Checks of the whole body (its size in MongoDB, index restrictions, and an object that edits turn into an invalid `$` type) do not run between two members'
edits. A member that violates only those commits if a later member's `set` or `unset` removes the violation. The stored document is valid.
Validating after each member was not tried: it would encode the whole body up to 256 times under the document's lock.

**Tests.** `GroupValidationTest`, in which `unstorableResultIsRejectedAlthoughALaterMemberEditsIt` is expected to fail.

**Cost.** With MongoDB, one more validation for each put or delete that follows another write of its document in a group.
