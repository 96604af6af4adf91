# The systemd unit made an archive's directory read-only

Entry: a lead without a script. Found by a tester of ordinary use, by reading.

**Symptom.** By reading, the manual's `archive start --to /mnt/archive` cannot write under the shipped unit.

**Cause.** `ProtectSystem=strict` without `ReadWritePaths`.

**Fix.** The unit lists `/mnt/archive`, and the manual says to add any other path.

**Tests.** `SystemdUnitTest` compares the unit with the manual's example. No test runs systemd.

**Cost.** None.
