# Binding once

The problem: from a stream's bytes to `Coordinator.submit` and back, a check-in became a request tree, then bound objects, then `Work`, and its reply
passed three futures and five nested services. `CheckinCost` gave the gRPC threads 9.3 µs and 6,162 bytes for each check-in. The budget was 4 µs and 1,000 bytes.

**The allocation reached its budget within 3%, and the CPU time did not move measurably.**

All runs are single runs on 4 cores of a host with a load average of 30 to 60, where the same build varies by a third. The total shows roughly how slow the host was,
although the other parts were rewritten meanwhile.

| Step | gRPC threads: bytes | µs | All threads: µs |
|---|--:|--:|--:|
| Baseline | 6,162 | 9.3 | 112 |
| Views, reused buffers and one call object | 1,712 | 11.0 | 148 |
| Reused input buffer, replies sent in place, no status polling; result decoding moved here from the loop | 1,024 | 10.3 | 126 |
| The same with batch intervals of up to 6.4 ms instead of 0.8 (not kept) | 1,015 | 8.1 | 112 |
| Final: the third row, with faster reading of tags and numbers | 1,017 | 8.9 | 116 |

The allocation profile attributes the third row's gain: the input buffer 290 bytes, the status 340, the reply's copy 90 and the id's bytes 55.
What remains is the request's own copy (420), `Work` with its parts and fingerprint (330), the call (85) and the id (75).

## Design

- `RequestView` reads the header, and then one operation at a time into the same two views. Parsing the whole request first would keep 10,000 views
  for each thread. The price: of two faults in one request, the first by position may be reported where a syntax error used to win. A failed binding
  decodes the whole request to restore that order.
- Only int64 and string values stay in place. Any other type or conversion goes through `Column.convert`, so the rules are written once.
- Each request is copied out of its batch. Keeping the batch would save no allocation once the input buffer is reused, and one request that waits for a
  lock would keep 128 KiB reachable.
- The feed stores the wire form of a write, so a write whose values needed no conversion is copied instead of encoded.
- A stream learned which shards its node leads by building the whole cluster's status every 50 ms. That was 6% of the gRPC threads' time.
- Decoding the results of the 5% reads took the coordinator's loop about 0.7 µs for each check-in. It now runs on the stream's thread.

`FingerprintTest` was recorded before the rewrite. Old and new code also bound the same 150,000 random requests, 70,502 of them invalid, with equal
fingerprints, parts, group keys, feed entries and errors.

## Why the time stayed

Decoding and binding alone, in a hot loop; the lowest and highest of five runs' best times:

| Variant | µs |
|---|--:|
| Request tree | 2.0 to 2.8 |
| Views | 1.7 to 2.6 |
| Views, and separate one-byte cases for tags and lengths (kept) | 1.7 to 2.5 |
| Views, and a primitive map for column names (not kept) | 1.8 to 2.6 |

Short-lived objects cost little, so the work is the instructions for 349 bytes: about 70 varints, 12 names, a JSON object to sort, and five hashes. Its profile is flat.
In the instrument binding takes about 4 µs, system calls, gRPC and Netty take 4 at about eight requests for each batch, and results and replies the rest.
A shorter wire format looked like the next large step; see the last section.

Large requests, before and after, with a quarter to a half less allocation. 1,000 rows of 30 columns took 5.5 to 8.3 and 4.1 to 6.2 ms in three runs, and a 10 MB string
16.5 and 14.4 ms in one. 8 MB of small objects were slower at first (42 to 46 against 49 to 58 ms). With numbers written straight into the canonical form,
five simultaneous runs gave 45 to 68 and 38 to 58 ms. A 10 MB string inside an unsorted object is still a little slower: 16 to 18 against 20 ms.

## Wrong guesses

- **Write barriers.** The views first measured 3.7 µs under G1 and 1.7 under the serial collector, which looked like the cost of storing references in
  old objects. Replacing the views every 1,000 uses changed nothing. The cause was page faults in a fresh heap; `-XX:+AlwaysPreTouch` removed the difference.
- **Prefetching** the arrivals on the coordinator's loop, in alternate batches of one run: 451 against 482 ms of samples, which is noise. Removed.
- **Sorting JSON members in place,** behind the end of the output, doubled the buffer of a large document and took 23 ms instead of 17.
- **An index of names by their bytes** was not built. Names are a quarter of the hot loop, but only 4 to 10% of the thread in the instrument.

The scrape of `/metrics` at start-up loads that code before the node is compiled. Its effect under load was not measured.

## Second pass: memoized names

In real processes at 340,000/s the gRPC threads took 7.8 µs: binding 3.3, gRPC and system calls 2.5, results 0.8, the ids of replies 0.3. `edge-cost.md` has all but the binding.

Reading and resolving names was only about a fifth of the binding. So the wire format stays, and views keep their names instead: one view for each kind of operation and table,
in which each name remembers its bytes and its meaning in one catalog. There is still one parser and one binder, for every client. The views also store numbers
in place of references, which G1's barrier makes costly in old objects; the loop is still about 10% faster under the serial collector. The two changes were not timed apart.

Both versions ran in one JVM, in alternate batches of 64 requests with the cache overwritten between them. The figures are medians of one run each, and two copies of one version differ by up to 9%.

| Request | Before, µs | After, µs |
|---|--:|--:|
| Check-ins, with 5% reads | 2.51 | 1.95 |
| Four updates of 30 columns | 20.4 | 10.4 |
| Four updates of 3 columns, in 100 random tables | 1.90 | 1.69 |
| Four updates of 3 random columns of one table, so that no name repeats | 2.77 | 2.98 |

| Not kept | Binding time |
|---|--:|
| Not parsing row operations at all, as the bound for any template of their bytes or a numbered shape | -18% |
| Not validating the JSON at all, likewise a bound | -35% |
| Numbers of up to 8 characters converted in one word | -3 to -7% |
| Word comparisons for names and UTF-8, and a sort of shards without branches | -5% |
| Strings scanned a word at a time | within the noise |
| Copies of up to 16 bytes as two words | 0 |
| `UseAVX=2`, no inlined array copies, larger inlining limits | within the noise |

Each 5% is about 0.1 µs of a check-in, for 20 lines or more. **The binding was not halved.**
