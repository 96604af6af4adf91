# A large entry on a slow link still causes elections

Entry: `recheck-disks-1`, the remainder of `storage-6`. Found by a tester of the fixes. **Open, and without a test.**

**Symptom.** A transaction makes one Raft entry of 24 MB, and a proxy limits each node's uplink. No data was lost or doubled.

| Uplink, Mbit/s | The shard's next write commits after | Elections |
|---|---|---|
| 100 | 6 s; 17 s | 7; 24 |
| 50 | over 90 s; 35 s | 105; 30 |
| 25 | 32 s | 18 |
| 50, with the same bytes in small transactions | at once | 0 |

`/health` was 200 in 15 of 21 polls during the outage of 35 s.

**Cause.** `LinkMonitor` marks each sending leader as impaired, and its followers depose it. By reading, the fixed 1 MiB of `FragmentWindow` takes round trips past
the threshold of 75 ms, and each new leader starts the transfer again. `CommitProbe` restarts with each term, so it reports no stall.

**Left to try.** Size the window by the measured round trip, and keep a shard's stall across terms.
