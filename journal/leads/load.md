# Leads on load and recorded histories

| Lead | State |
|---|---|
| A lookup on a snapshot takes far longer than a scan. | No bug: 900 rows took 0.15 to 0.28 s against 0.01 to 0.04 s, since each row is read by itself, as the guide says. Pages of 10,000 and documents were not run. |
| Checks of constraints on external stores starve each other and other snapshots. | Fixed: [two checks of one constraint](../bugs/two-checks-of-one-constraint-took-both-snapshots.md), [checks that started again](../bugs/constraint-check-started-again.md). Three constraints at once were not run. |
| A shard on old images awaits only reachable nodes. | See [old images that started first](../bugs/old-images-that-started-first-served-half-a-transaction.md) |
| A watermark in the future stops all expiry too. | [Fixed](../bugs/two-clock-errors-expired-every-id.md) |
| A few replies came seconds after their timeout on saturated cores. | Not examined on idle cores. A forwarded request's restarted timeout is fixed: `ForwardingTest.timeInTransitCountsTowardTheTimeout` |
| Exclusive locks on three rows, mixed with scans, serve few transactions. | Not examined; see [contention](../../docs/reference/known-issues.md#contention) |
| A second expiry policy does not accept the present time. | [Fixed](../bugs/resumed-policy-lagged-after-a-restore.md) |
| Resolves take almost 30 s after a reboot with a backlog. | Refuted in the simulator: `resolvesAfterAPowerLossOfAllNodesTakeASecondWhateverTheBacklog`. Saturated cores were not run. |
| Resends of snapshot reads run again, with their first timeout. | Fixed: [copies](../bugs/resends-of-snapshot-reads-ran-again.md), [timeouts](../bugs/timed-out-work-stayed-queued.md) |
| A snapshot's queue in arrival order completes no read under overload. | [Fixed](../bugs/timed-out-work-stayed-queued.md) |
| Each abandoned `add-index` polls for ten minutes. | [Fixed](../bugs/timed-out-work-stayed-queued.md) |
| Concurrent additions of different indexes make each other stale. | [Fixed](../bugs/concurrent-schema-changes-failed.md) |
| Snapshots fail to open near saturation, when a replica misses `backup_hold_timeout`. | Not examined: faults and busy cores were not ruled out |
| A pause of one node for 3 s under overload is followed by 7 s of low throughput. | Seen once, without a control; see [failures and overload](../../docs/reference/known-issues.md#failures-and-overload) |
| A transaction with two failing operations reports the later one. | No bug: shards run their operations in parallel. The reference of the errors now says so. |
