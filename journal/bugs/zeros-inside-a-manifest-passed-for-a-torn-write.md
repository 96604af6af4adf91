# Zeros inside a MANIFEST passed for a torn write

A lead of a tester of client histories. It was shown by a unit test of the check, not with RocksDB.

**Symptom.** The check before an opening accepted a MANIFEST with zeros from a record's start to the end of a block, and whole records in a later block. RocksDB skips such zeros, and would apply the later edits without the lost ones.

**Cause.** `ManifestFile` judged each block by itself.

**Fix.** Only zeros may follow a torn record. Anything else is damage, which the replica repairs from a peer.

**Test.** `RocksExportTest.manifestWithZerosBeforeALaterBlockDoesNotOpen`.

**Cost.** A power loss that stores only the second block of one unsynced write now counts as damage too.
