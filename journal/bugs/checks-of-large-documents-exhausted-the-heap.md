# Checks of large documents exhausted the heap

Entry: `limits3-2`. Found by a tester of the limits.

**Symptom.** Six clients checked documents of 16.7 MB against `{}`, and document nodes with 384 MiB ended. Each document had one long string with an escape and a euro sign.

**Cause.** The comparison made several UTF-16 copies of the stored value. Validation and the lookup of a member did the same to strings and names.

**Fix.** `StringDecoder` reads a literal in place, and yields the same canonical form. Two values are compared only if they have the same
count of containers, commas and code units, which needs no copy.

**What failed.** With only that, nodes on MongoDB still ended. `BsonToJson` now writes UTF-8 in chunks, a node converts one value above 4 MiB
at a time for a comparison, and a value that waits for the worker, for a check or a slice, counts toward `buffer_budget`.

**Tests.** `JsonAllocationTest`, `BufferAccountingTest.checkOfALargeValueIsRefusedOnlyWhileTheBudgetIsFull`. `StringDecoderTest` covers every code point.

**Cost.** A check or a slice of a value above `document_inline_size` can be `OVERLOADED`, as a get of it can.
