# Rebuilding a replica from files

## Problem

Release 0.4.0 rebuilt 6 GB in 135 s, which is 31 hours for 5 TB, and any fault started a shard again. The leader scanned its checkpoint, so it decompressed
and merged every record. The receiver encoded and compressed each again, within `compaction_rate`. One chunk was in flight, within a fixed 64 MiB/s of uncompressed bytes.

## Options

| Option | Verdict |
|---|---|
| Raise `catch_up_rate` | The scan and the encoding remain, and no value suits both a cloud volume and an NVMe disk. |
| Send only files | A full follower gets its space back by installing a snapshot from after a deletion (R28). The leader's files may still hold that data, since a leader with free space does not compact for it. So entries stay, and the receiver chooses. |
| Slow down when commits take longer than a tick, as the log's throttle does | On three sites commits always do, so every transfer would run at its minimum. It also reacts only once the limit of 50 ms is missed. |
| **A window that follows the queueing delay of its own chunks** | One measurement covers the sender's disk, the link and the receiver's disk, and needs no setting. |
| Verify a file before sending it | A level-0 file of gigabytes takes longer than the 10 s after which a transfer is abandoned. So the verification runs beside the transfer, only the last chunk waits for it, and empty chunks show progress meanwhile. |
| Resume within a file | Most files have 64 MiB, and a partial one would need its synced length recorded. Not done. |

The fastest chunk is the window's baseline, but the first version would have taken it from a file of 16 bytes, and then found every full chunk on a slow link late. Only chunks of a similar size are compared.

## Results

On 32 cores at `b9f80ae5`, six rebuilds of 1.8 GB beside 40,000 check-ins a second ran at 366, 398, 396, 369, 442 and 435 MB/s. Release 0.4.0 was not run again; its 45 MB/s were measured without load.
The p99 of the 15 s was 57, 60, 60, 65, 58 and 58 ms, which misses the target of 50 ms. Four or five seconds of each run were above it.
The senders paused for at most 1.4% of their time, so their own chunks saw little queueing. In about the same seconds the new JVM was compiling, filled its log files on the shared disk, and took over 11 leaderships.
No run without a transfer separates those causes, so the window's target of 10 ms was left alone.

On four shared cores, a receiver that was killed after 76 of 89 MB then got 58 MB: the partial file of 57 MB again, and the two that followed it.
