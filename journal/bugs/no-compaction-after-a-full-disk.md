# A node never compacted again after a full disk

**Name:** `storage-4`. **Found by** a tester of storage.

**Symptom.** A node that had installed snapshots had a full disk for 8 s. With 1.9 GiB free again, its shards refused writes until a restart.

**Cause.** All databases share one `SstFileManager`, which clears their no-space errors. It measures free space in the table directory
of the first database that was opened, which a snapshot had deleted. It also requires one `write_buffer_size`, 64 MiB, for
each database that the process has ever opened.

**Fix.** The engine first opens and closes a temporary database whose table directory is `checkpoints`, which always exists. That writes nothing
to the data volume, so it works on a full one. `write_buffer_size` is 64 KiB, since memtables hold only range deletions.
Clearing the error directly was not possible: RocksJava has no `resume()`.

**Test.** `RocksFullDiskTest.backgroundErrorClearsAfterTheFirstDatabaseWasDeleted` makes a flush fail on `/dev/full`. Without the fix, no
checkpoint succeeded in the following 60 s.

**Cost.** One more empty database is opened at each start. The required free space still grows by 64 KiB with each opening.
