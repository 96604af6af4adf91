# Backups failed on a slow link

`tools-6`, found by a tester of the operator's tools.

- **Symptoms.** At 24 Mbit/s a backup of two 15 MB documents failed with "deadline exceeded". At 1.6 Mbit/s one of 24 MB failed with an expired lease.
- **Causes.** A page had the timeouts of a small call, 2 s and then 4 s. Leases were renewed every 32 pages, however long those took.
- **Fix.** A backup message gets five tries with timeouts that double from 30 s. Other failures are retried only for the client's timeout. The client's existing long timeout would have retried a dead node for 15 minutes. A timer renews the leases.
- **Tests.** `TwofoldClientTest.backupPageMayTakeLongerThanTheTimeout` and `BackupTest.waitingViewsAreRenewedWhileEachPageTakesAWholeLease`.
- **Cost.** A backup leaves a silent node after 30 s instead of 2 s, and gives up on a silent cluster only after all five tries.
