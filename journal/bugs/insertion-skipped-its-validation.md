# An insertion skipped its validation after other deletions

Found by the simulator, in 3 of 6,000 seeds (730000821, 730002226 and 730004115 at `afd53a87`). [The fix for absent documents](absent-documents-made-no-progress.md) caused it, so no release has it.

**Symptom.** With MongoDB, a put of an absent document committed although an index rejects its body. Its flush then failed.

**Cause.** The validation passed any patch whose version was outdated, since its compare-and-set was sure to fail. An intent may now be written on a later version of an absent document,
and that version rises whenever a shard forgets one of over 48,000 deletions.

**Fix.** A patch of an absent document is validated against the absent state, whatever the version.

**Test.** `AbsentDocumentsTest.insertionIsValidatedAfterDeletionsOfOtherDocuments`.

**Cost.** None.
