# Checking narrower bounds without locks

The check was a locking scan of 4,000 rows. Beside one idle transaction it waited 5 s on that shard, and meanwhile held its range on all others. About 200 of 300 adds to other rows took over 1 s.

| Option | Why not, or why |
|---|---|
| A preemptible scan | Not built. Each try would still delay writers by 100 ms, and none could finish before the idle transaction's lease ended. |
| **A snapshot** | It takes no lock and waits for none. The second scan opens it after every shard refuses the old bounds, so it has every commit under them. |

A lost snapshot is replaced, and the scan continues at its cursor, as the separate transactions did. The cost is that the check now needs a leader for every shard, the document shards too.
Five test methods held the scan back at its lock request. They now hold it at its read of the view, with the same assertions.
