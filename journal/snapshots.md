# Snapshots and document scans

All figures here are single runs on a loaded machine: nine nodes and the generator on 14 cores, beside other builds. They guided the work and prove no target.

## The problem

A month-end total had no good way. Paged reads gave 310,425 against 313,625, and one large transaction stopped all check-ins for 8 s.
A vehicle's trips could not be listed at all.

## A snapshot is a lease on a cut

The backup already had a cut, but settled prepared attempts in the operator's process. Settling now happens on each shard, and the backup only copies pages.
Storage stays single-version. While nobody opens a snapshot, a check-in pays one type test in the gateway, one comparison at the decision and one test of an empty list in the document participant.

| Question | Chosen | Rejected |
|---|---|---|
| Where is a snapshot's state? | In its name: cut id, lease id and the node of each view. Any coordinator node serves it. | A table on the opening node, which is one more node whose loss ends it. |
| Which schemas? | Those of the cut. Each view keeps its catalog, and a gateway that has moved on fetches it. | Ending snapshots at any schema change. |
| Who takes cuts? | The leader of coordinator shard 0, so sharing and spacing hold for the whole cluster. | Each gateway: the share of held time would grow with their number. |
| Past `snapshot_memory`? | Refuse new snapshots. | Ending the oldest, which is the long report. |
| How is a reply bounded? | Each shard gets an equal share of 32 MiB. Those with more are asked again one at a time. | 32 MiB for each of 48 shards. |

The old cut was a restore point but no serializable read: a transaction could overwrite a read whose lock was lost, and be in the cut without the reader.
An attempt now confirms again if a hold has ended since its Confirm was sent. Without that line `SnapshotTest.readWhoseConfirmWasSentBeforeACutIsConfirmedAgain` fails for both stores.

## The first run under load failed

At 40,000 check-ins a second, three cuts in a row missed the hold timeout of 150 ms, and p99 reached 2.8 s. The simulator had shown nothing. Three changes followed,
which were measured only together:

- Opening a view froze the memtable, and any frozen memtable made a checkpoint due. So each try started a checkpoint on every leader that it reached. Up to 8 frozen memtables now wait for the regular checkpoint.
- A store shard confirmed its leadership and then opened its view. The other order proves the same and takes one replicated round out of the hold.
- A process now opens and closes one view while it is probed, so that no code is linked during a hold. That linking mattered is a guess.

| `bench snapshot`, 2,000,000 vehicles, 30,000 check-ins a second | Result |
|---|---|
| Opening | 0.29 s |
| Totalling 2,000,000 rows and 2,000,000 trips, one reader for each | 15.6 s, exact |
| Failed check-ins | 0 |
| p99 by second during the first 7 s | 70 to 166 ms |
| p99 by second during the rest of the scan | 35 to 56 ms |
| p99 by second afterwards | 30 to 60 ms |

The target of 100,000 a second with p99 under 50 ms needs an idle machine. The first seconds are the gap. Compiling the scan path and sorting the memtables' keys are the suspects, and neither was profiled.

## Phantoms among documents

A range lock is not enough, because a stale participant's lock table binds nobody (R8). Listing the range again at the confirmation is not enough either:
a key can be inserted and deleted in between, and with two shards confirmed at different times that is a cycle. So the store remembers its last 4,096 deleted keys
under consecutive versions, and a confirmation lists keys with a body, with an intent, or deleted since the scan. All must be keys that the scan read, or that the attempt later found absent.
Without the deleted keys, one case of `DocumentScanTest.staleParticipantConfirmsNoRangeThatGainedAKey` fails. The range lock, shared with row scans, only keeps inserts from starving a scan.

Release 0.2.0 had two defects here, which together let two transactions each find a prefix empty and put the same key. The guess was that confirmation alone
is safe, so a scan past the limit of 256 ranges took no lock. But confirmation accepted every key that the attempt had locked, including a phantom that it read or overwrote
after the scan. That needs no limit if the participant is stale. Refusing a scan at the limit was rejected, since one reader of 256 pages could never finish, and would stop all other scans.
The row store's table lock became a range of `ScannedRanges` that all scanners share, so both stores now have one fallback.

With MongoDB no one process sees all deletions, so a scan there runs on snapshots only.

A page must fit a reply even if each of 32 shards starts with a document of 16 MiB. A shard therefore stops before a document that exceeds its share, unless the cursor
points exactly at it. The price is an empty page before the first such document.

## A view can end between two scans

`ViewReader` checked that its view was open before each read. But a document that was replicated in pieces takes a second scan, from the first one's callback, and that hit the
storage layer's invariant and halted the node. The check is now in `LocalView`, through which every scan passes. It also fails a scan that ends after the close,
because a checkpoint may drop the files of a deleted range as soon as no view is open.

## Through the Java client

| Feature | One caller, p50 | Many callers, per second |
|---|--:|--:|
| Scan 11 documents under locks | 10.6 ms | 965 |
| The same on a snapshot | 2.9 ms | 2,674 |
| Scan 1,000 documents under locks | 19.6 ms | 139 |
| The same on a snapshot | 10.9 ms | 258 |
| Scan 10,000 rows on a snapshot | 14.3 ms | 193 |
| Get 1,000 rows on a snapshot | 36.4 ms | 101 |
| Open and close in a loop, which waits for the pause between cuts | 266 ms | 59 |

Gets are the worst gap, at about 60 µs of CPU each: a get is a scan of one key, with two trips to a worker.
