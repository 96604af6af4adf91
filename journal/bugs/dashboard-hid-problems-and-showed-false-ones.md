# The dashboard hid two problems, and showed a false one

Entry: the dashboard's table. Found by a tester of the dashboard, in a browser.

**Symptom.** The header stayed green with a failed archive, and in 9 of 10 samples while 255 of 304 attempts on one key timed out. It turned red for the addition of an index. A pending split was "Splitting", queued writers named no key, a paused node gave the browser's own error, a joined emoji was escaped, and one reason appeared twice.

**Cause.** The header ignored the archive. The count of refusals restarted with each holder. The node's own polls of an index counted in `twofold_replies_total`. A writer that waits for a write group has no participant to name.

**Fix.** The header names the archive's state. `RefusalSeries` counts a key's refusals across holders until they pause for 2 s. Polls are not counted, also for the alerts. An inspection gives each queued writer its `leader_attempt`, from which the page finds the key, and lists ten waiters. The page shows the age of stale data, and the reason lists its nodes in one order.

**Tests.** `DashboardDataTest.refusalsAreCountedAcrossHoldersUntilTheyPause`, `everyQueuedWriterIsAWaiterOrNamesOne` and `additionOfAnIndexIsNotCountedAsReplies`; three cases of `dashboard.test.js`.

**Cost.** A map entry for each refusal of a lock, for at most 64 keys of a shard.
