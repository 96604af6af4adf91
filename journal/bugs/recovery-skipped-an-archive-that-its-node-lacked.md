# A recovery skipped an archive that only its own node could not read

A lead of a tester of the operator's tools.

**Symptom.** `cluster recover` resumed on old images, without commits that the archive had, if the node that ran it lacked the mount or the keys.

**Cause.** Only that node read the archive.

**Fix.** Every reachable node tries, and the first result counts.

**Test.** `ArchiveTest.recoveryOfOldImagesIsRefusedByTheArchive`, without the mount on the first node.

**Cost.** If that node cannot read the archive and another does not answer, as one of 0.6.0, the recovery waits 10 s.
