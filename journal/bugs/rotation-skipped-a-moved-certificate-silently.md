# A rotation of the authority skipped a moved certificate silently

Entry: a lead without a script. Found by a tester of ordinary use, by reading.

**Symptom.** If a node's file had been moved to its host, `issue authority switch` did not reissue it and did not say so. Only `status` showed that node's old certificate.

**Cause.** The step reissues the files in `nodes/`, which alone have each node's aliases.

**Fix.** It names each node of `cluster.yaml` that has no file there. A refusal would stop the revocation of a removed node whose entry is still listed.

**Test.** `AuthorityRotationTest.switchNamesANodeWhoseFileWasMovedAway`.

**Cost.** None.
