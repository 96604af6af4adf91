# A quarantined replica found no space for its copy

`core6-5`, found by a tester of the core.

**Symptom.** A node with less free space than two shards, and not full, never repaired a damaged one.

**Cause.** A copy may use the compaction workspace up to the size that it replaces, which is 0 after a quarantine.

**Fix.** While a quarantined directory exists, the copy may use the whole workspace. That directory stays until the replica has recovered, and the required space omits the copy meanwhile.

**Rejected.** The first half alone: the copy made the node full, so its leader sent it none of the last two entries, and the directory stayed.

**Tests.** `RocksStorageEngineTest.replacementOfAQuarantinedDatabaseUsesTheCompactionWorkspace`.

**Cost.** The node may be full during the copy.
