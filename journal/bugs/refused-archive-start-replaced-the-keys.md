# A refused `archive start` replaced the keys of the running archive

`archive6-11`, found by a tester of the archive.

**Symptom.** With other AWS keys in its environment the command failed, and the running archive got no further point.

**Cause.** It wrote `archive-credentials` first. It also took a `diverged` archive for a running one, and then wrote no keys for the next location.

**Fix.** A failed start puts the former file back, and a diverged archive does not count as running.

**Test.** `ArchiveKeysTest`.

**Cost.** None.
