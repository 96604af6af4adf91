# Leads about documents and MongoDB

Suspicions that testers of 0.6.0 had not proved, and later ones.

| Lead | State |
|---|---|
| A node that pauses in a detachment makes an index of the next attachment unique. | [Fixed](../bugs/paused-detachment-stripped-the-next-attachment.md) |
| A compound index repeats a large value in each key of an array. | [Fixed](../bugs/compound-index-keys-had-no-size-limit.md) |
| Dry runs use another `_id` than a partial index's filter sees. | [Fixed](../bugs/dry-run-ignored-an-index-filter-on-the-id.md) |
| An index build that waits for a stopped collection blocks the others. | [Fixed](../bugs/stopped-collection-blocked-other-index-builds.md) |
| A page of keys outlasts `timeoutMS` at each retry. | [Fixed](../bugs/slow-listing-never-finished.md) |
| An attachment checks an older state of MongoDB. | [Fixed](../bugs/attachment-checked-an-older-mongodb.md) |
| A restore gives attached documents a write time. | [Fixed](../bugs/restore-stamped-documents-without-a-write-time.md) |
| With `minSnapshotHistoryWindowInSeconds=0`, transactions get RETRY. | No bug: their reads need snapshots, the manual forbids that value, and the error names the parameter. |
| The names of attached unique indexes collide. | [Fixed](../bugs/concurrent-attachments-exhausted-the-heap.md) |
| A detachment loses `validationLevel` and `validationAction`. | Fixed: the attachment's marker records both, and `DetachmentTest` checks them. |
| Conditional writes skip the checks of unique indexes and sizes. | [Fixed](../bugs/conditional-document-write-skipped-validation.md) |
| The backup of an unflushable document ends with an internal error. | [Fixed](../bugs/conditional-document-write-skipped-validation.md) |
| A filter omits a wrapped number that a lookup returns. | [Fixed](../bugs/filter-omitted-a-wrapped-number.md) |
| A string selects in an array, and an integer in an object. | [Fixed](../bugs/selectors-lost-their-type.md) |
| An index path with numeric names stalls the event loop. | [Fixed](../bugs/numeric-index-path-copied-its-ancestors.md) |
| Each schema change walks all collections for each index. | [Fixed](../bugs/numeric-index-path-copied-its-ancestors.md) by reading; the stall was not measured. |
| Concurrent additions of indexes to one collection fail each other. | [Fixed](../bugs/concurrent-schema-changes-failed.md) |
| The checks of unique indexes on documents of 15 MiB fill the pool `replies`. | No bug, by one run on a node with a heap of 1 GiB: 16 concurrent additions over 6 such documents all ended within 19 s, and the pool was then empty. Meanwhile 5 of 16 reads of such a document got RETRY, as a full pool demands. |
| A string bound of exactly 1,024 bytes is TOO_LARGE. | No bug: the limits now count its two further bytes. |
| The losers of a race for a unique document value deadlock at each retry. | [Fixed](../bugs/claims-of-a-documents-value-deadlocked-on-each-retry.md) |
| `has()` aborts on a stored number that is out of range. | Refuted for this build, by reading: `Evaluator.evaluatePresence` counts it as present. |
| `100e2147483647` overflows in the conversion to BSON. | Refuted for this build: `BsonNumbers` checks the scale as a `long`, and both `ExtremeValuesTest`s send such exponents. |
| A MongoDB with slow commits hardly flushes. | [Fixed](../bugs/slow-commits-serialized-the-flushes.md) |
| An older state has the owner's collection under a name that was created later. | [Fixed](../bugs/replay-served-the-owners-documents.md) |
| An acceptance right after an unreported delete is reset, and may lose something. | [No bug](../bugs/immediate-acceptance-of-a-mongodb-repair-is-reset.md): it loses nothing. |
| `{"$oid":"x"}` is an ordinary object in MongoDB, but is indexed among the object ids. | No bug: the first describes its storage. Both stores index a `$oid` with any string, in lower case, as the guide now says. `ScalarCodecTest` has such an id, and programs may look one up. |
| A lookup has the former order between an acceptance and the record of its enum's labels. | [Fixed](../bugs/index-had-the-order-of-other-enum-labels.md) |
| A resent lookup with a cursor from before the finalization does not repeat its results. | No bug: it says `results_omitted`, which `IndexSortTypeTest` checks. One that only reads runs again, and its cursor is INVALID, as the manual says. |
| An index's copy of enum labels takes the catalog past its limit. | [Fixed](../bugs/enum-labels-filled-the-catalog.md) |
| A replay of 6,000 documents that a unique index of the older state rejects took two minutes. | No bug, by reading: a rejection ends its batch, so each such document costs one read and one failed transaction. The replay advances, and loses nothing. It was not made faster. |
| [A pending creation](../bugs/pending-creation-prevented-a-replay.md) lets a shard replay a state from before an attachment. | Not found by reading; see [the review](../independent-check.md#the-last-fixes-for-the-stores). |
