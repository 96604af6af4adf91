# Why the archive raised p99 tenfold

**Problem.** `soak` and `maintenance` had a p99 of 240 to 975 ms, which I had put down to expiry and steal. A run at 100,000 check-ins a second with only the archive and the feed showed a pattern:
the p99 of consecutive seconds was 25, 221, 24, 193, 20 and 215 ms. So every restore point stalled the whole cluster for about 200 ms.

| Guess | Evidence |
|---|---|
| The cut's hold | No. The holds averaged 25 ms, and a longer one would have spaced the points further apart. |
| The store's syncs, on the logs' disk | Not alone. On eight shared cores the pattern remained with the archive in memory. |
| Reading the entries back | Yes. The log bypasses the page cache, and a leader dropped an entry from its own cache once the followers had it. Each point therefore read 72,000 entries from the disk, and with them the chunks of all other replicas' entries, on all nodes at once. |

| Option | Result |
|---|---|
| Write the log through the page cache while an archive runs | Not tried. It would slow every sync, and displace the data. |
| Keep the unarchived entries in the uploader's cache (chosen) | No read from the disk. The entries live for 2 s, within the cache's existing limit; past it the oldest are read as before. |
| Start the shards' uploads evenly over 1 s (also chosen) | It spreads their copying and syncs. A point is published up to 1 s later. It was not timed by itself. |

One run each on 32 cores at 100,000/s, over the last 12 of 30 s. Both had much steal: 442 and 244 core-seconds with their warm-ups.

| Commit | p99 of a second, ms | Entries read from the disk | Collector pauses of all nodes |
|---|---|--:|---|
| `e4a1f5a8` | 38 to 442, and over 300 in nine | 432,000 | 8, with 100 ms |
| `4fba2e39` | 21 to 33 | 0 | 8, with 90 ms |
