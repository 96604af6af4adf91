# A backup kept an unfinished import's foreign keys

Entry: a lead without a script. Found by two testers of the fixes for imports.

**Symptom.** After the restore of a backup from an import's last phase, the same export was refused with "a foreign key links table t". The empty stores also had its expiry policies.

**Cause.** A backup omitted the import's records and ids, but not the definitions that it adds before its publication.

**Fix.** A backup removes the foreign keys, as an abort does. The policies [arrive with the publication](aborted-import-left-its-expiry-policy.md).

**Tests.** `ImportVisibilityTest.copyOfTheClusterOmitsAnUnfinishedImport`.

**Cost.** None.
