# The cold tier

Six months of trips at 100,000 check-ins a second project to 437 TB on 90 machines, although a finished trip never changes. Its bodies are 373 TB of that. The cores need 12 to 25 machines, so the disks decided the size of the cluster.

## Before building

Trips of 100 readings of 101 bytes, on one or two busy cores:

| Bytes of a reading, by block | One trip | 64 KiB | 1 MiB |
|---|--:|--:|--:|
| LZ4 | 38.3 | 35.5 | 35.1 |
| Zstandard 1 | **18.7** | 18.8 | 19.8 |
| Zstandard 9 | 17.7 | 18.1 | 18.6 |

Blocks gain nothing, so each document is one frame, and a read is one exact range. A synthetic head took 32 to 35 bytes in RocksDB, or 39 to 45 with one index entry, and one file scanned at 1.6 to 2.7 million heads a second. A range request to SeaweedFS on loopback had a p50 of 2 to 5 ms and a p99 of 8 to 19 ms.

| Question | Options | Choice |
|---|---|---|
| Finding old documents | A queue by write time costs every check-in a write. Passes over the heads cost nothing there, and expiry makes them already. | Passes |
| Freeing segments | Reference counts break under splits, restored forks and old images. | Rewrite every segment, and delete whole generations under pins |
| An append to a cold document | Fetching at the commit lets the store block a decided transaction. | Recall before the prepare |

A model checked moves (195,004 states) and floors (244,187) exhaustively, and pins in 300,000 random runs. Each weakened variant had a counterexample. It assumes Raft, and listings that show every completed write.

## Measured

One run of `ColdTrips` on 14 idle cores: nine nodes, three replicas, three document shards, 100,000 trips with consecutive keys and no index, SeaweedFS on the same cores, and one caller through the Java client. No read hit the cache. Amazon S3 was not measured.

| | Local | Cold |
|---|--:|--:|
| Bytes of a trip in one replica's table files | 4,264 (recent files, LZ4) | 17.6 |
| Bytes of a trip in the store | | 1,840 |
| Get of a whole trip, p50 and p99 in ms | 2.7, 5.5 | 7.8, 10.2; then 6.2, 8.2 and 5.2, 7.2 as the S3 client warmed up |
| Append, p50 and p99 in ms | 3.6, 6.5 | 9.3, 12.9 |

The head is smaller than the synthetic one, probably since these keys, write times and segments repeat; expect 32 to 45 bytes for a real fleet. The local space was free within a minute of the moves.

Moving all trips took 6.0 s, and 18.2 s of CPU time on the three document nodes, with their compactions and the JIT. That is 1.8 µs for each reading.

The check-in's path gained a reference in `Head`, `Document` and `DocumentHold`, one flag test when a head is decoded, and no allocation. Its cost was not measured separately.

## What changed while building

| First plan | Problem | Now |
|---|---|---|
| The generation and the floor were fields of the catalog, so that each restore point would have them. | Each new version of the catalog fails the cuts in progress. With generations of a second and slow links, 3 of 83 simulated runs never opened a snapshot. | They are in the metadata. The archive copies the floor from before a cut into the point's catalog. |
| A check for a cold body in each write command. | It adds to the check-in's path, and any new fast path could bypass it. | A cold head lists no array, so an append asks for the body, and loading a cold body is the recall. |
| Only a participant that prepares refused to wait. | A one-shot write that only reads a cold trip held its row locks for up to 250 ms. | Every one-shot transaction that spans shards restarts, except for scans. |
| One pass over all heads of a shard. | A short period on one collection would rescan every other one. | A pass and a floor for each tiered collection. |
| Write a pin, then record it. | A crash between the two leaves a pin that blocks deletion for ever. | The metadata lists it first, as unchecked. |
| A GET for each document of a scan. | A page would hold 8 documents at 30 ms a request. | A miss prefetches the next 256, and neighbours in a segment share a request: 204 documents on two shards take two or three. |
| A refused attempt prefetches 256 documents. | A larger transaction needs several restarts. In one simulated run with small limits, it never finished, apparently since rewrites moved its documents between them. | It prefetches up to 4,096 documents and 1 MiB on each shard. |
| Count generations. | `erased_until` needs a time, and changing their length changes every age. | A generation is its Unix second. Only the schedule depends on that; the deletion delay counts monotonic time. |

Segments are not grouped by write day. Passes group them roughly so anyway, and sorting a backlog by day would separate the neighbours that scans read together.

Three checks go beyond the model. `cold start` has every reachable node read a probe, since a directory that is not shared would hold the only copy on one machine. An upload is refused below a marker, since an old image moves documents before its first pin is checked. And a cluster never deletes below its own ledger, even if an operator has deleted its pins.

## Tests

27 variants of the code each lack one clause of R270 to R280, and each fails a test of `ColdDocumentTest`, `ColdDeletionTest`, `ColdHeadsTest` or `ColdLocationTest`. Two first survived: a floor that ignores the pass's own generation, and outdated index entries in a head, whose leftover no lookup shows.

## Open

- A transaction that reads more compressed bytes than a node's cache holds, from a store too slow for 250 ms, restarts until its timeout.
- After a change of a collection's indexes, a put, delete or expiry reads each cold body once, until the next rewrite.
- `archive verify` does not read the segments that a point's heads name.
- The counts of `cold status` lag deletions and recalls by one pass.
