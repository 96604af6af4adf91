# A damaged MANIFEST spread to replicas, splits and the archive

`core6-1`, and later `core7-1`, `core7-2` and `core7-3`, found by two testers of the core.

**Symptom.** One bit flipped in a record's length in a MANIFEST. A follower that got a snapshot then halted at every start. A split's child lacked acknowledged rows. An archive's base did not restore. An only replica deleted intact table files at its start.

**Cause.** RocksDB takes a length beyond the end of the file for a torn write, and opens an earlier state. Only table files were verified, and the receiver compared the header after it had replaced its state.

**Fix.** `ManifestFile` checks every record of each copy that `linkFiles` makes. Before an opening it tells a wrong length from a torn write: the checksum does not cover the length, so a complete record matches at another one. The receiver compares the header first, and otherwise asks for entries. A sender with a damaged export sends entries, and then repairs itself, as does the source of a failed mirror.

**Tests.** `RocksExportTest.manifestWithAWrongRecordLengthIsNeitherExportedNorMirrored`, `manifestWithAWrongRecordLengthDoesNotOpenAndKeepsItsTables`, `manifestWithATornLastRecordOpens`, and `RocksFileReplacementTest.filesWithAnotherStateThanExpectedLeaveTheStateIntact`. `FileSnapshotTest.filesOfAnotherCheckpointThanAnnouncedAreNotInstalled` covers the receiver's comparison.

**Cost.** Each opening and export reads the MANIFEST once more. A child or base that 0.6.0 made from such a file is not detected.
