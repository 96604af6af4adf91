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

A loop still copies a 15 MiB value when it encodes or decodes a message and when it reads the memtable. Removing those copies needs commands and values that are slices.
