# The cost of the edge: generator, client and gRPC streams

## Problem

The budget was 8 µs for each check-in at 400,000/s, and 1.5 cores at 40,000/s. In a cluster at 40,000/s the edge took 45 µs without
binding. Over half of that was paid for each batch: 12 connections carried 3 requests a packet, the event loops woke the gRPC selector for nearly
every reply, and the client's poll timer ran on a thread of its own (3.7 µs).

## Method

One process holds the real generator, client and three servers, whose service answers after a fixed delay and does nothing else. The figures are
thread CPU time, from a loaded machine, so they guide but do not decide. A range is three alternating runs; the others are single runs.

| Version | Delay | µs at 400,000/s | µs at 40,000/s | Added p50 at 40,000/s | Allocation |
|---|--:|--:|--:|--:|--:|
| Before | 6 ms | 13.7 | 91 | 1.3 ms | 6.3 KB |
| Interval of a tenth of the latency, threads by load, name cache | 6 ms | 10.0 | 21 | 2.4 ms | 4.2 KB |
| Before | 15 ms | 10.0 to 10.8 | 44 to 49 | 1.1 ms | 6.3 KB |
| The same three changes | 15 ms | 9.2 to 9.4 | 16 to 18 | 4.1 to 4.3 ms | 4.3 KB |
| A sixteenth, at most 0.8 ms; preloading (kept) | 15 ms | 9.9, 10.4 | 20 | 2.5 ms | 4.3 KB |

So 40,000/s costs 0.8 cores, and **the 8 µs at 400,000/s are missed**. The changes were not timed one by one. The gain at 40,000/s is in system
calls and wake-ups, and the name cache and the reused encoding buffer account for the allocation.

## Design

- **The I/O thread sleeps instead of polling by timer.** Under load it reads all sockets, drains its queue, writes, and parks for the rest of the
  interval. No producer and no packet wakes it. Netty's timer has millisecond steps on the portable transport, and a timer thread costs two more wake-ups.
- **The interval follows the harmonic mean of the latency.** A fixed one slows fast reads in a closed loop. The arithmetic mean, or the number in
  flight, grows with lock waits, and a longer interval then lengthens the lock holds that cause them.
- **The client uses one thread and one connection to each node** until 1,536 calls are in flight. The count rises if either side saturates, which a measure of
  the client's own CPU would miss.

## What did not pay

- An interval above 0.8 ms: 1.9 ms saved 3 µs at 40,000/s and added 1.7 ms.
- Writing short strings character by character, to save the temporary array: 1.1 µs of a profile, which is 4 ns a character. Reverted.
- Lending the batch buffer to gRPC in place of a copy. It saves one `memcpy` but relies on gRPC serializing at once, which its contract does not promise. Reverted unmeasured.
- Preloading calls and vehicle records shrank their lines in the profile (the vehicle's from 0.61 to 0.24 µs), but the total stayed within the noise.

What remains at 400,000/s is flat: about 3 µs of system calls and HTTP/2 framing, 3 µs to build and encode the request, 1 µs to decode it, and the
rest mostly cache misses on objects that cross threads.

## Second pass: connections by node

Calls went to a random I/O thread, so with three nodes 9 to 12 connections were active, each with a gRPC thread of its own. Now the threads divide the nodes.

One process ran the generator, the client and three real gRPC servers, which bind each check-in and answer after 35 ms. It had 4 cores of a busy machine, at 200,000/s without reads.
The runs alternated, and "after" includes everything below and the memoized names of `flat-gateway.md`.

| µs for each check-in | Generator | Client's threads and statistics | gRPC threads | p50, ms |
|---|---|---|---|---|
| Before | 2.15, 2.12, 1.97 | 2.58, 2.48, 2.27 | 5.84, 5.54, 5.31 | 40.2 |
| After | 1.91, 1.83, 1.87 | 2.11, 2.00, 2.01 | 3.68, 3.54, 3.59 | 40.4 |

That is a quarter less, where the aim was a half. The p99 was 43 to 44 ms in all six runs.

- **A second connection to each node** costs up to 0.45 µs (two pairs of runs). It starts at 3,072 calls for each node and not at 6,144, since one gRPC thread would be about two thirds
  busy at 400,000/s, and slow to work off a pause.
- **Netty's leak detector** took a stack trace for one buffer in 128, in gRPC and between peers: 0.16, 0.07 and 0.08 µs in the profiles of coordinators, row nodes and the generator. It is off in nodes and in `bench`.
- **The membership poll** was a unary call every 10 s among a stream's messages. Its first run under load deoptimized about 40 methods of gRPC and Netty, and later ones still several.
  The client now polls only after a routing change, or while a shard has no known leader. Its effect on the tail was not isolated.
- **The generator's histograms** were updated by the client's threads, 4,096 samples at a time under one lock, which took 0.5 to 1 ms. The phase's own thread now does that.
- **Reads.** The generator parses a stored reading in 136 ns instead of Jackson's 420, alternating in one JVM, and accepts only its own form. A node measured each result
  twice, character by character, which was 0.28 µs of a check-in. It now does so once, with the JDK's encoder.
- **The ids of replies** are preloaded: 0.2 µs in place of 0.33, also from different profiles.

| Not kept | Result |
|---|---|
| Strings through `getBytes`; the same with a cache of encoded names | Encoding took 1.09 and 0.84 µs against 0.88, alternating within one run |
| An int64 column encoded in one method | 10% of the encoding in a hot loop |
| Preloading requests before they are copied into the batch | The 0.25 µs moved to the preloading loop |
| Generator ticks of 0.2, 0.4 and 0.8 ms, within one run | 1.66, 1.68 and 1.62 µs without the wake-ups, so a cold start after sleeping is not the cost |
| Longer allocation prefetching | Within the noise |
