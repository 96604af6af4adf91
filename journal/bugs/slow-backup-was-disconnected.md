# A slow backup was disconnected

Entry: `recheck4-links-1`, a regression of [the fix for unread replies](unread-unary-replies-kept-the-budget.md). Found by a tester of that fix. Fixed. No release had it.

**Symptom.** A backup of 12 MB documents at 100 Mbit/s failed after 20 s, with no other client.

**Cause.** That fix gave pages a lower priority, and disconnected their reader 3 s after any refusal. The backup's own seventh page was such a refusal.

**Fix.** Pages keep their priority, and their reader is not disconnected.

**Test.** `StreamBackpressureTest.slowBackupKeepsItsPageWhileOthersAreRefused`.

**Cost.** A stalled backup, which needs the `admin` right, holds its pages in `buffer_budget` until their deadlines.
