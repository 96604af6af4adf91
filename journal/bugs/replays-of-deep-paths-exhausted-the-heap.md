# Replays of edits with deep paths exhausted the heap

`limits5-4`. Found by a tester of the limits, who saw it once. A developer repeated it with two clients in place of six.

**Symptom.** With MongoDB, transactions of 10,000 `document.set` operations on one document, with paths of 100 levels (3 MB each), got RETRY
after their timeout of 12 s. A document node with a heap of 384 MiB then ended with `OutOfMemoryError`.

**Cause.** [The earlier fix](deep-paths-expanded-documents-without-bound.md) turned parsed nodes back into text only in a `Draft`. Three other callers applied
a series of edits to a `JsonTree`, and kept an object with two maps for each level of each path: `StoredDocument.editBody` (MongoDB's votes, flushes and reads),
`DocumentFormat.decodeBody` (the built-in store's reads) and `DocumentSettlement` (snapshots and backups).
The timeouts had another cause: to refuse a path into a typed value, `BsonMapping` searched from the root once for each level and each type name.

**Fix.** `JsonTree.apply` compacts the nodes before each edit, which covers every caller. The search for typed values traverses the path once.

**Measured.** One run each, for 40 s on four busy cores, with heaps of 384 MiB:

| Code | Clients | COMMITTED | RETRY | Document node |
|---|--:|--:|--:|---|
| Before | 2 | 0 | 8 | Ended |
| With the compaction alone | 2 | 0 | 9 | Survived |
| With both changes | 2 | 10 | 0 | Survived |
| With both changes | 6 | 4 | 20 | Survived |

**Tests.** `ConversionMemoryTest` (`deepPathsPatch`, `deepPathsBodyRecord`) and `BsonMappingTest.validationOfADeepPathTraversesItOnce` failed before the fix.
`BsonMappingTest.editIsRefusedOnlyInsideATypedValue` passes before and after it.

**Cost.** A replay copies the parsed parts of a document whenever their nodes outweigh its text. This was not measured.
