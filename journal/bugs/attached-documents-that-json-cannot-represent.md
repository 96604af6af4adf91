# Attached documents that JSON cannot represent changed or vanished

`reports-3`, found by a tester of earlier reports; `mongodb-5` and `mongodb-4`, found by a tester of MongoDB; `connectors-5`, found by a tester of connectors.

**Symptom.** A document with a Latin-1 `_id` was missing from a successful backup, or made the scan loop for ever. An edit turned another program's object
`{"$numberInt": "5"}` into a number. An acknowledged append to a repeated name was lost. A document past the limits of size or depth made an export that could not be imported.
A Latin-1 `_id` at the end of a page of keys made a successful backup omit 270 of 500 valid documents.

**Cause.** `collection attach` checked only what a server-side filter can express. The driver replaces invalid UTF-8 and merges repeated names without an error.

**Fix.** The command reads every document, and refuses one whose tree does not encode to the same bytes, whose JSON text does not parse to the same tree, or whose text
is past a limit. Collections that are already attached get the first two checks at each read: a document that does not decode exactly is unreadable, a scan that meets an
invalid `_id` fails, and an edit of a document with an ambiguous object is refused before the vote. Making that last kind unreadable too was tried and dropped, because its reads are correct.

**Tests.** `documentWithInvalidUtf8OrARepeatedNameIsNeitherAttachedNorRead`, `attachRefusesADocumentThatIsNestedBeyondTheLimit` and `attachNamesTheObstacle` in
`MongoStoreTest`; `MongoStoreContract.valueWithoutAValidWrapperIsReplacedButNotEdited`.

**Cost.** Attaching transfers the whole collection to one node: 11 s for 2,400 documents of 260 KB, in one run on four cores that the cluster and MongoDB shared.
Decoding each of them took over 30 s, so `PlainBson` first passes the ordinary ones without a tree. The client waits as long as for a change of bounds. Each read makes that pass too.

[A later fix](objects-in-the-form-of-a-wrapper-changed-type.md) replaced the refusal of edits, and covers restores.
