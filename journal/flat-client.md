# The client and the load generator: what a call costs

## Problem

In `CheckinCost` the generator and the client took 5.7 to 6.8 µs and 3,300 bytes for each check-in. The aim was 3.5 µs and 1,500 bytes, and one process
that offers 420,000/s.

## Method

`CheckinCost` moved by half with the machine's other load, so it decides only bytes. For time there is `GeneratorCost`: the real generator and client at 420,000/s
against stub nodes that answer after 15 ms. It ran on 4 cores of a busy machine, stubs included, with the JVM options of `bench`. Variants alternated.

| Version | Generator, µs | I/O threads, µs | Bytes | p99, ms |
|---|---|---|--:|---|
| Before | 2.18, 2.18, 2.21 | 3.35, 3.46, 3.58 | 3,360 to 3,760 | 299, 61, 47 |
| After | 2.13, 1.91, 1.87 | 2.76, 2.59, 2.45 | 1,530 | 32, 29, 26 |

In `CheckinCost` the bytes fell from 3,329 to 1,517. Its time was 5.7 of 93 µs before and 6.4 of 108 µs after, on a busier machine, and shows no gain.
**In `GeneratorCost` the time fell by a fifth, so the 3.5 µs are missed.** On one thread with a warm cache, building a
check-in takes 0.3 to 0.4 µs (0.67 before) and encoding it 0.4 to 0.5 µs (0.54 before). The rest is system calls, wake-ups and cache misses on what crosses
threads or waits for a reply: the request's bytes, the call, its callback, the vehicle's word and the depot's histogram.

## What was kept

Bytes are from allocation profiles. Only the steps with a time were timed alone.

| Step | Gain for each check-in |
|---|---|
| gRPC reads the batch buffer in place. It is reused only if gRPC has drained it, which gRPC does not promise. | 730 bytes; half was a defensive copy in `ByteArrayInputStream.transferTo` |
| Short ASCII strings go straight into the buffer | 540 bytes |
| A reused visitor for columns; a deque under a lock for a linked queue | 120 bytes |
| A reply takes its id from the call, and shares its list of empty results | About 140 bytes |
| The generator shares operations that do not depend on the vehicle, and builds an id in one step | About 250 bytes |
| Tags are listed first, and their calls read in a short loop | A tenth of the I/O threads' time: 1.30, 1.30 and 1.29 times the generator's, against 1.48, 1.45 and 1.43 |
| Fewer I/O threads: one for 3,072 calls in flight, not 1,536 | Four threads took 3.0 µs and two 2.4 µs, in one run each |
| One word for each vehicle, not an object; plain histograms under one lock for 4,096 samples | Not timed alone |

Young collections of the generator take 3 to 11 ms once it is warm, so its JVM options stay. So does `BatchInterval`: system calls are about a fifth of an I/O thread.

## What did not pay

| Idea | Result |
|---|---|
| Keep the `Request`, and encode it on the I/O thread straight into the batch | 400 bytes less, but 5.5 to 5.8 µs against 4.8 to 5.1, and p99 86 to 96 ms: thirty objects cross threads instead of one array. A caller could also change a map after `submit`. |
| Preloading requests before they are copied, and callbacks just before they run | 2.98, 3.09 and 2.96 µs against 2.92, 2.85 and 2.96 |
| A cache of encoded names | Encoding took 366 and 393 ns against 363 and 423 |
| Callers take turns at the I/O threads, to share fewer queues | 4.52 and 4.25 µs against 4.61 and 4.46, which is within the noise |
| A table of all 999 shift changes | Saved 32 bytes, and its cache misses were 7% of the generator's profile |

An earlier attempt to write strings in place cost 4 ns for each character. A loop without branches or field accesses takes 0.3.

## Overload

gRPC buffers any backlog in order, so a commit waited behind every new transaction before it, and those were sent however late. New transactions now wait in
the client while 256 KiB are unwritten. A late step is the exception to "never send after the timeout": dropping it would leave its locks held until the lease ends.

A refused call had a timer, a lambda and two set entries, and every tick looked each up. It is now one heap entry. The buckets of overload errors divide one
allowance, because each hot key has its own error and 400 depots had 400 allowances.

Reruns of interactive transactions had only their backoff, which gave up to nine attempts for each failure. `RetryBudget` limits them. With nine nodes
on 4 cores, 20 depots and 10,000 exclusive check-ins offered a second, goodput was 603 and 1,098/s with it and 521 and 466/s without. That cluster was short of
CPU even at 1,000/s, so this shows only the direction.
