# Large documents beside small transactions

The figures are single runs on 14 to 16 cores of a heavily loaded machine. They show directions only.

## One edit of a large array

A `set` in an array of seven million numbers made an object for each element, and they survived a collection. Containers now keep unaddressed children
as runs of text: 335 MB and 190 to 370 ms became 68 KB and 30 to 60 ms. In `large-edit` at 1,000/s, unrelated p99 was 20 ms and the maximum 38 ms.

## Fifty writers of 15 MiB

The first guess was the store: a put was two Raft entries of 15 MiB. It was necessary and far from enough. In `large-puts`:

| After | Check-ins a second | Unrelated p50; p99, ms | Elections | Puts a second |
|---|--:|--:|--:|--:|
| Replicating in pieces of 256 KiB | 5,000 | 2,998; 9,765 | 50 | 0.7 |
| Binding on workers, fragments between nodes, resends that wait for the transfer, refusing an upload while it arrives | 1,000 | 157; 721 | 22 | 2.6 |
| Room in the budget for forwarded requests | 1,000 | 163; 1,868 | 12 | 2.2 |
| Pausing an upload for up to 2 s before refusing it | 1,000 | 37; 183 | 0 | 4.9 |

- Gateways had filled their own budgets and refused each other's forwarded requests, after validating them. The third step cut the coordinators' allocation from 3.2 to 0.9 GB/s.
- Quick refusals made the clients resend 100 uploads a second. The first pause did nothing, because Netty's HTTP/2 handler reads even with auto-read off.
- The last run still used 11 of its 14 cores, and row shards, which see no large request, voted in 13 ms on average. The target of 50 ms is not shown.

A large body is staged in the keyspace that its document does not use. Pointers to blobs would have needed their own garbage collection, and appending the
pieces to the live record would have left the old body in it. The first version staged every byte before the switch, so a backup's view could show
the new body with the old attachment. `StagedWritesTest` found that, and the last byte is now written with the head.

## Copies on loops

Nine nodes ran in one process on 4 cores, beside 500 check-ins a second. Each loop iteration above 1 ms of CPU time was matched with a sampled profile.

| Copy of a 15 MiB value | Now |
|---|---|
| Into a message, again when its buffer doubled, and out of it, on two coordinators and a participant | The message references it, and it arrives in an array of its own |
| Into the draft | On a worker |
| From the memtable, twice | On a worker, once, while the memtable is pinned |
| Each staged intent into the memtable at a checkpoint, up to 23 ms | Its blocks change owner |
| A unary gRPC request into a string on the I/O thread, and back | Passed on as bytes |

| Single runs of 9 to 17 s | Iterations above 2 ms | Above 5 ms | Unrelated p99, ms | Puts or edits a second |
|---|--:|--:|--:|--:|
| `large-edit` | 36, now 3 | 0, now 0 | 16, now 15 | 1.7 |
| `large-puts`, one writer | 120, now 9 | 8, now 1 | 46, now 47 | 2.0 |
| `large-puts`, eight writers | 561, now 131 | 22, now 3 | 114, now 126 | 4.3, now 4.2 |

The latency did not move. Eight writers use nearly all 4 cores, and data on tmpfs gave the same p99, so these runs do not show the target of 50 ms.

A loop still allocates the array of an arriving value, and a new leader joins the pieces of an inherited intent on its loop.

## Small documents beside a large one on disk

Snapshot reads of 1 KB documents took 1.6 to 3 times the CPU time of 0.2.0. Both versions decompressed a 10 MB neighbor, which shared the block or was the next one,
and the new checkpoint files had CRC32C checksums, which RocksJava seems to compute in software. The files now use XXH3, as RocksDB's own do. A large value has its own
block, and the index key before it is as high as possible, so that a scan ends there. The same reads now take 0.40 to 1.04 times the CPU time of 0.2.0.
