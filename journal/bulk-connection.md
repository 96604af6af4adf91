# A bulk connection in place of the fragment window

`FragmentWindow` runs congestion control on top of TCP, so that bulk data delays no heartbeat, and it has had [bugs of its own](bugs/token-bucket-is-mistaken-for-a-fast-link.md).
The guess was that a second connection for bulk data would do the same with half of the code. **The window stays.**

## The prototype

All fragments went to a second connection, as fast as its socket took them. That removed about 105 lines of production code, not the expected 350:

- Fragments stayed, because shards must share the bulk connection, and because a receiver's memory limit must pause large messages without stopping appends.
- Acknowledgements stayed. A small append must follow a large one onto the bulk connection until that has arrived, or the follower rejects it. The opposite reordering was left unsolved.

## Measurements

A TCP proxy gives each connection its own queue, which is the very thing in question. So three nodes ran in network namespaces, without TLS, and a program passed their IP packets through
one token bucket and one FIFO queue for each uplink. One client put documents of 1 MB, and three committed single rows. Four such clusters shared four cores, at times with a compiler, so
only large differences count. Each cell lists its runs.

| Link: rate, round trip, queue | TCP | Heartbeat round trip p99, ms: window | bulk | Elections: window | bulk |
|---|---|---|---|---|---|
| 10 Mbit/s, 2 ms, 1 MB | CUBIC | 142, 159, 147 | 659, 486, 503 | 0, 0, 0 | 10, 13, 22 |
| | BBR | 113, 175, 113 | 107, 139, 116 | 0, 11, 0 | 0, 0, 3 |
| 10 Mbit/s, 2 ms, 64 kB | CUBIC | 140, 160, 154 | 129, 116, 164 | 0, 7, 0 | 0, 0, 0 |
| | BBR | 199, 215, 250 | 121, 159, 135 | 0, 14, 5 | 0, 0, 0 |
| 10 Mbit/s, 60 ms, 1 MB, bucket of 256 KiB | CUBIC | 403, 340, 354 | 1,186, 835, 864 | 4, 0, 7 | 14, 20, 69 |
| | BBR | 318, 286, 284 | 932, 2,065, 1,468 | 0, 4, 0 | 34, 15, 29 |
| 100 Mbit/s, 60 ms, 4 MB | CUBIC | 151, 190 | 319, 236 | 0, 0 | 4, 3 |
| | BBR | 183, 165 | 209, 253 | 3, 3 | 2, 2 |
| 1 Gbit/s, 60 ms, 8 MB | CUBIC; BBR | 113; 110 | 104; 80 | 0; 0 | 0; 0 |

Seven small commits and one put failed with the bulk connection, and none with the window. The median put was faster with the bulk connection at 100 Mbit/s,
0.7 to 0.8 s against 0.9 to 1.1 s, and about equal at 1 Gbit/s: 0.31 against 0.33 s.

An emptied node then received 11 to 13 snapshots beside the small commits, on three of these links with both TCPs. That took 28 to 36 s with the window and 25 to 37 s with the bulk connection.
Small commits failed in one of six runs of each, 4 and 7. The starting JVMs dominated those delays, so this decided nothing.

## Why

Two connections separate the sockets' buffers, but not the router's. TCP fills that queue, and heartbeats wait in it whichever connection they use. BBR avoids this on a plain link, but a token bucket misleads it more than it misleads the window.
The bulk connection wins only where the queue is too short to hurt: there a lost packet of bulk data stalls the heartbeats behind it in a single connection.

A window on a second connection should get both gains, with more code than either. It was not built. Large token buckets still cause some elections.
