# Filters and secondary indexes

Finding a vehicle by its plate meant reading the whole table in the client: 0.7 to 4 s for 2,000,000 rows.

## Filters

A filter is the store's check, evaluated on the shard. The open question was the work for one page. Examining only the shard's share of `limit` makes a rare match
take thousands of requests, and examining until the page is full has no bound. A shard now examines a fixed count (2,000 rows, or 500 documents, which are locked one by one),
and the cursor moves past what it rejected. A document is read once, at the common prefix of the scan's path and the filter's.

## Local indexes

| | Local | One hidden table for each index |
|---|---|---|
| A changed value | The same prepare | A second round, and two more prepares |
| A lookup | Every shard | Two dependent rounds |
| A split | Entries follow their rows | As any table |

Local indexes reuse the scan's fan-out, merge and range locks, and leave the commit path alone.

## Who builds

The first plan had a coordinator-side driver: fence the catalog, write each page's entries in a transaction under a range lock, and publish a phase. It was dropped on paper:

- The fence ends every open transaction on the table, and each page's lock stops the check-ins in its range.
- A restore and a new attachment need the same build, with nobody to drive it.
- A phase in the catalog cannot say that one restored shard lacks its entries.

So each leader builds whatever its catalog lists and its own state record lacks. It needs no lock, because the loop that applies commits also applies the page: the only race
is a commit between the read and its callback, and that commit has already written the entries that matter. A backup therefore needs no new format.

## What the first draft missed

Both were found by reasoning, and each now has a test.

- A drop can reach a shard while a lookup there is open or prepared. Writers then stopped taking the intention locks, so a phantom could commit before the reader. Ending the
  reader by the catalog's fence is too late, since the shard can learn of the drop before the coordinator does. Writers now wait for those locks (R114).
- The index id was part of the request's fingerprint, so a resend after a rebuild or an import would have got ID_CONFLICT. The fingerprint has the name instead.

Truncating long values would have spared the limit of 1,024 bytes, but breaks the order of the columns that follow.

## The fan-out

These figures are from four shared cores, with one node of each role and one replica, so only their ratios mean something. The workload is `bench index-lookup`.

| Change | Load | Result |
|---|---|---|
| First version, 16 shards | 5,000 check-ins and 2,500 lookups a second | 1.42 cores on the row node; lookup p50 19 ms, p99 305 ms |
| A Bloom filter of each index's values (R116) | The same | 0.95 cores; p50 7.9 ms, p99 31 ms |
| 16 shards | 600 and 300 a second | Lookup p50 6.7 ms; 1.35 cores on the coordinator and row nodes |
| 128 shards | The same | p50 12.9 ms; 1.70 cores |
| 16 shards | 3,000 and 1,500 a second | p50 9.2 ms; 1.62 cores |
| 128 shards | The same | **Collapse**: under 3 check-ins a second, in two runs |
| 128 shards, moves weighted by their width | The same | 2,941 check-ins and 1,300 lookups a second, overloaded, on 2.46 cores |

A scan is a trip to a worker and a RocksDB iterator, and 15 of 16 found nothing. A stored marker for each value would have made that a point read, but needs a count or a sweep
to be deleted, and a split copies it to both halves. The filter has no stored format.

I took the collapse for the fan-out's cost, but the row node was idle. The profile had 86% of the coordinator in `CreditGate.resumeWaiters`: each of a lookup's 128 answers let two waiters move
to another participant's queue, and each move visited 128 participants. A move now counts in proportion to its width.

A lookup still costs three messages on every shard. That suits 16 shards. At 128, a high rate of lookups needs a global index behind the same API, or an index that starts with the partition key.

The checker's snapshot reads of a changing index found one bug: the refusal of an unbuilt index reached the client as ABORTED.

## On 32 idle cores

`479c4ee2`, 16 row shards, three replicas, 2,000,000 vehicles and 40,000 check-ins a second for 15 s. Nothing failed, and every audit passed.

| Workload | Lookup p50, p99 (ms) | Check-in p50, p99 (ms) | Cores | Steal (core-seconds) |
|---|---|---|--:|--:|
| `index-lookup`, 20,000 a second | 15.7, 34.3 | 12.3, 28.8 | 13.5 | 10.0 |
| | 17.7, 29.7 | 12.6, 21.5 | 11.6 | 0.2 |
| | 16.9, 26.9 | 12.2, 20.2 | 11.3 | 0.1 |
| `index-build`, two builds of 7.9 to 9.0 s | | 8.6, 39.2 | 11.9 | 0.2 |
| | | 8.4, 48.1 | 12.1 | 0.5 |
| | | 8.7, 36.9 | 12.5 | 0.4 |

The lookups miss their p99 of 20 ms, with two thirds of the cores idle. The median is already 17 ms, and a plain read's is 10 ms. My untested guess is the batch interval: a lookup waits for the slowest
of 16 shards twice, to execute and to confirm.

## Unique indexes

They followed in the next release, with no change of the entries: see [constraints](constraints.md).
