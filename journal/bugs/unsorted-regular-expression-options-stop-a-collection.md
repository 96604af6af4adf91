# A regular expression with unsorted options stopped its attached collection

`recheck-databases-2`, found by a tester of the database fixes. It is a regression of
[the check for undecodable documents](attached-documents-that-json-cannot-represent.md), and was in no release.

**Symptom.** A document with the options `ism`, which release 0.3.0 reads, was unreadable. Its collection gave RETRY on that shard, and every backup failed.

**Cause.** The check compared a document's bytes with those of its re-encoded tree, and the driver sorts the options. It also renumbers the indexes of an array.

**Fix.** `DecodingLossDetector` tests for the two losses directly: it compares each decoded string with its bytes, and looks for repeated names.

**Tests.** `MongoStoreTest.regularExpressionWithUnsortedOptionsIsAttachedAndRead` and `DecodingLossTest`.

**Cost.** None is known. One pass replaces a decoding and an encoding.
