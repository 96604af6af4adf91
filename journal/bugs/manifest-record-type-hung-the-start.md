# A wrong record type in a MANIFEST hung a node's start

`repairs7-2`, found by a tester of the fixes of repairs.

**Symptom.** With one record's type changed from 1 to 5, `RocksDB.open` never returned, and the replicas behind it on that worker never opened.

**Cause.** Before an opening, `ManifestFile` left wrong checksums to RocksDB.

**Fix.** Only a short last record of a known type, or zeros, count as a torn write. Anything else is damage.

**Tests.** `RocksExportTest.manifestWithARecyclableRecordTypeDoesNotOpen`.

**Cost.** None.
