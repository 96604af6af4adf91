# A backup failed if its pages were slow to read

`connectors2-7`, found by a tester of connectors.

**Symptom.** Backups of 36 dense MongoDB documents of 7.7 MB failed on an idle cluster with "its replica did not answer within 10000 ms".

**Cause.** A node resends a READ after 1, 3 and 7 s, and the replica read the page again for each resend. Large records are decoded one at a time, so the duplicates delayed all later pages.
A page that needed more than 10 s could never arrive.

**Fix.** A resent READ shares the running read in `ViewReader`. `BackupDriver` waits up to 120 s for a page while its replica renews the lease.

**Test.** `BackupSimulationTest.backupReadsEachSlowPageOnce`. Before the fix, two pages of 6 s each were enough to fail it.

**Cost.** One renewal for each 10 s of a slow page.
