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
