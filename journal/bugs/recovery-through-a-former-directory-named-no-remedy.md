# A recovery through a former directory named no remedy

**Name:** `repairs10-6`. **Found by** a tester of [the fix for salvaged former directories](salvaged-former-directory-got-no-lease.md).

**Symptom.** A survivor had moved back to its first directory while the cluster was down. `cluster recover` through it failed with "cannot read the fence", and said that the node awaits the expiry of a lease that had long expired.

**Cause.** A former directory without a current majority needs `accept-move`, by design. The lease gave the error of a first move for it.

**Fix.** That error and the manual name the file. The shards' warnings already did.

**Test.** `NodeLeaseTest.refusalOfAFormerDirectoryNamesTheFileThatAdmitsIt`.

**Cost.** None.
