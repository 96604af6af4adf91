# Every feature through every interface

## Problem

All tuning follows the check-in through the Java client. Other features and interfaces could be far slower without anybody noticing.

## Figures

`bench interfaces --vehicles 100000 --duration 36 --warm-up 22`, 9 processes on a 32-core virtual machine that was also running
low-priority work. A cell is the median latency of a single caller, then the rate with 256 callers, or 4 for large requests and for
appends. Each is one measurement of 0.3 s on a barely warm JVM, so only ratios above 2 mean anything; the first row is the coldest. With
a fixed number of callers, a rate is limited by latency and is not a capacity. Nothing failed, and the audit passed.

| Feature | Java client | Unary gRPC | HTTP | HTTP batch |
|---|--:|--:|--:|--:|
| `check_in` | 10.9 ms, 9,927/s | 16.8 ms, 3,357/s | 12.3 ms, 4,991/s | 8.4 ms, 9,376/s |
| `get_row` | 2.5 ms, 40,604/s | 3.3 ms, 14,568/s | 2.8 ms, 12,337/s | 3.4 ms, 33,243/s |
| `get_1kb_document` | 2.4 ms, 50,799/s | 1.7 ms, 14,922/s | 2.7 ms, 13,690/s | 2.7 ms, 23,611/s |
| `scan_100_rows` | 3.0 ms, 19,998/s | 3.3 ms, 7,690/s | 2.7 ms, 10,548/s | 3.7 ms, 9,602/s |
| `scan_10000_rows` | 27.4 ms, 103/s | 66.6 ms, 37/s | 17.7 ms, 144/s | 15.9 ms, 138/s |
| `interactive` | 6.0 ms, 16,510/s | 7.5 ms, 5,699/s | 8.3 ms, 4,398/s | 9.0 ms, 4,363/s |
| `get_1000_rows` | 5.5 ms, 596/s | 9.0 ms, 316/s | 7.9 ms, 325/s | 9.2 ms, 340/s |
| `add_to_1000_rows` | 8.2 ms, 393/s | 15.1 ms, 241/s | 10.2 ms, 266/s | 12.5 ms, 255/s |
| `append_to_1kb_document` | 3.6 ms, 972/s | 4.5 ms, 816/s | 4.7 ms, 785/s | 4.4 ms, 873/s |
| `append_to_10mb_document` | 3.3 ms, 936/s | 3.9 ms, 910/s | 3.5 ms, 841/s | 5.2 ms, 757/s |
| `set_in_10mb_document` | 34.3 ms, 37/s | 46.6 ms, 25/s | 49.7 ms, 39/s | 37.9 ms, 29/s |
| `get_field_of_10mb_document` | 20.7 ms, 98/s | 24.1 ms, 91/s | 22.7 ms, 107/s | 23.9 ms, 93/s |
| `get_10mb_document` | 76.8 ms, 30/s | 106.5 ms, 11/s | 222.2 ms, 18/s | 147.5 ms, 5/s |
| `put_1mb_document` | 29.3 ms, 89/s | 34.6 ms, 50/s | 35.1 ms, 62/s | 31.9 ms, 44/s |

On an otherwise idle machine, a single check-in took 3.7 to 5.6 ms and a single row read 0.9 to 1.1 ms, and the idle cluster used 0.44 cores.
Six seconds after the large writes above, it used 0.87.

The interface matters less than expected: for a single small request all four are within a factor of 2. An append to 10 MB costs the same as one to 1 KB.

## Gaps

**Scans of a clustered table read it once for each shard.** Pages are in key order, and one shard may hold a whole page, so each of the 16
returned `limit` rows. Now a shard returns at most three times its share, but no fewer than 1,000 rows, so pages up to the default size
stay full. A call with `limit` 10,000 went from 31 to 51 ms and 98 to 131 ms of node CPU, to 15 to 67 ms and 30 to 81 ms. Those runs
did not alternate and the new pages can be shorter, so the gain for each row is smaller than that and was not measured. Returning shards
one after another would remove the waste, and lose the key order.

**Anything but an append costs the document's size.** Setting one field of 10 MB takes 35 to 50 ms and reading one takes 20 ms, on the
shard's event loop. The body is text, and finding a member means scanning past its siblings.

We tried scanning eight bytes at a step, with the parity of quotes from a multiplication and bracket depth from bit counts. The guess was a
gain of 4 times. In three alternating runs, finding a field after 1 MB of small objects took 1.31, 0.86 and 0.76 ms before, and 0.79, 0.70
and 0.66 ms after. About 15% is not worth 40 lines of bit manipulation, so the byte loop stays. A real fix needs an index of member offsets
in the stored format.

**Large puts.** Validating 1 MB of JSON and computing its canonical form takes 8 to 14 ms on the thread that received it. During a bulk
load on a saturated machine that kept a connection silent for over 400 ms, and the client resent. The rest of a put's 30 ms was not profiled;
it includes replicating the value twice, as intent and as body.

**Large replies** over unary gRPC and HTTP take up to three times as long as through the Java client. The HTTP figures include parsing the reply into a
tree, which the Java client does not do for documents. The cause for unary gRPC was not examined.

## The flat data path against 0.2.0

Two clusters of three nodes with one replica shared 4 cores, and took turns on each feature for 0.4 s, through the Java client. The figures are the nodes' CPU time for
each call without the compilers, as a multiple of 0.2.0's, and medians of four turns. The data was on tmpfs: a log without replicas now syncs twice, which cost a single caller a quarter of its rate on the disk.

| Features | Ratio |
|---|---|
| Interactive transaction | 0.78 |
| Gets of rows and small documents; adds | 0.79 to 0.96; 0.74 to 0.91 |
| Row scans | 0.97 to 1.10. The highest, 10,000 rows, was 0.99 over 36 turns by itself |
| Document scans | 0.81 and 0.86 |
| Documents of 1 and 10 MB | 0.84 to 0.99 |
| Snapshot reads of rows; of documents | 0.99 to 1.06; 0.40 to 0.89, after [a fix](large-documents.md#small-documents-beside-a-large-one-on-disk) |
| Opening a snapshot | 1.18, at 60 a second. Not explained |
