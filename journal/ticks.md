# Ticks

## Problem

At 40,000 check-ins a second the cluster took 8 to 9 cores, of which the check-ins' own work is 2. The rest is paid for each sync, peer frame and wake-up: 13,000 syncs and 65,000 frames a second.
Longer intervals at each hop cut that cost, but every one of a dozen hops then adds its wait.

## Design

One wait at the entrance replaces them. One-shot transactions start together at multiples of a period on the wall clock, so every node handles one burst for each tick and is idle in between.

- **The client holds its calls** if it is busy enough by itself. That also batches gRPC, and one client's clock aligns all gateways. It marks its streams, so that no call waits twice.
- **The gateway holds all others:** HTTP, unary gRPC and light clients. It binds them on arrival, and hands each coordinator shard one list.
- **Commits wait for the next prepare's entry,** for up to 12 ms where it was 5. A row shard's acknowledgements no longer force an entry of their own.
- **Clocks** need no agreement. Gateways or clients whose clocks differ make separate bursts, which costs part of the gain and nothing else.

## Measurements

Nine nodes on 14 cores, beside other load on the same machine. Variants alternated within one run, three times for 2.5 s each. Cores exclude the JIT. No cohorts yet.

| At 40,000/s | Cores | p50; p99, ms | Syncs/s | Frames/s |
|---|---|---|--:|--:|
| No ticks, commits deferred for 5 ms | 8.2, 8.2, 7.5 | 8.9; 19, 19, 12 | 13,500 | 66,900 |
| Ticks of 8 ms in the client | 5.2, 6.2, 4.9 | 9.2; 16, 19, 14 | 6,400 | 40,100 |
| And commits deferred for 12 ms | 5.8, 5.7, 5.2 | 10.2; 20, 17, 15 | 5,000 | 38,000 |
| The same ticks in the gateways instead | 6.4, 6.3, 6.4 | 11.1; 23, 18, 18 | 5,600 | 37,900 |
| Ticks of 12 ms in the client | 4.6, 4.4, 4.6 | 12.6; 20, 19, 19 | 4,000 | 29,900 |

Ticks of 8 ms add no latency, since the paced loops that they replace waited as long. The longer deferral saves a fifth of the syncs; its CPU time is within the noise.
The default is 10 ms, between the last rows.

| At 150,000/s, median of three | µs for each check-in | p50, ms | p99, ms |
|---|--:|--:|---|
| No ticks | 64 | 31 | 69, 58, 35 |
| 2 ms | 58 | 22 | 42, 39, 36 |
| 4 ms | 55 | 21 | 1,288, 35, 30 |
| 8 ms | 55 | 25 | 1,722, 42, 37 |
| 4 ms, without `Pacer` | 62 | 17 | 89, 35, 30 |
| 8 ms, without `Pacer` | 61 | 19 | 72, 35, 39 |

The first round was still compiling, and one stall of over a second spans its two long tails. In the last round all four paced variants took 54 to 56 µs, so ticks gain little here.
**`Pacer` stays:** once bursts overlap, it saves a tenth. At 40,000/s the loops are below its threshold, and removing it changed nothing.
A large burst makes each stage wait for the whole previous one, so the period halves beyond 500 transactions for each gateway.

## HTTP and unary gRPC

`bin/experiment ConnectionLoad` sent 15,000 check-ins a second over 3,000 HTTP connections, with cohorts. Two thirds of them are forwarded. Variants alternated in one run, three times for 3 s.

| | The nodes' µs for each check-in, without the JIT | p50, ms |
|---|---|---|
| No ticks | 426, 430, 452 | 9.5, 8.7, 9.8 |
| Ticks of 10 ms | 262, 280, 261 | 10.0, 9.8, 9.9 |
| And a leader waits 2 ms for the calls that other gateways forward | 270, 271, 285 | 11.1, 11.1, 12.0 |

- **The first version gained nothing here.** It used the client's thresholds, but a gateway sees a third of the traffic, and so chose 4 ms at 20,000/s: 364 and 368 µs for HTTP and gRPC, against 338 and 308 on 0.7.0, in one run each. A gateway now needs a third of the rate.
- **Gathering the forwarded calls** should have made one burst of three. It saved nothing, and was removed again; it is in the history as "Gather forwarded transactions with a leader's own at each tick".
- The I/O threads take about 75 µs for a request of either kind. Half of that is the kernel's work for one read and one write, which only batches avoid. HTTP batches of 200 took 12 µs there, and reached 185,000 to 200,000/s on the 14 cores.

## Callers that await their replies

A fixed number of callers sends less if each waits for a tick. No threshold of the rate or of the calls in flight tells them from open traffic: 256 callers look like 40,000 a second.
So `TickSchedule` tests for the harm itself. It starts ticks only at a steady rate, ends them if the rate falls by 12%, and repeats the comparison at intervals that double up to 16 s.
The phase of the arrivals would show such callers too, but not once their latencies vary by a whole period. It was not built.

`bench interfaces` has 256 such callers. One cold run of each build gave these rates, and single callers' latencies differed as little in both directions.

| Per second: 0.7.0, then with ticks and cohorts | Java client | Unary gRPC | HTTP | HTTP batch |
|---|---|---|---|---|
| `check_in` | 7,800; 6,300 | 7,100; 5,800 | 4,800; 4,700 | 10,000; 15,000 |
| `get_row` | 66,800; 64,500 | 35,800; 29,600 | 14,900; 15,400 | 44,100; 51,900 |
| `interactive`, which never waits for a tick | 15,800; 17,800 | 7,700; 10,300 | 4,000; 5,200 | 4,500; 4,800 |
| `add_to_1000_rows` | 534; 507 | 492; 429 | 324; 222 | 245; 282 |

The interactive row shows the noise, about 30%. So this excludes only a large loss.

## What did not help

All at 40,000/s, in the same way.

| Idea | Result |
|---|---|
| Each thread lingers for 0.2 or 0.4 ms after a wake-up | A fifth fewer frames, 5.8 and 4.9 cores, and 3 ms more latency. A longer tick buys more for that. |
| It lingers only at the start of a burst | No change |
| Loops paced at 0.8 ms | 4.9 cores, and 5 ms more |
| At least 1.5 ms between two syncs | A third fewer syncs, 5.2 cores |
| One Raft entry in flight for each shard; or only for coordinator shards | 4.7 and 4.3 cores against 4.2, at ticks of 12 ms |
| Commit acknowledgements at common times | 30,200 frames against 30,400 |

My guess was that staggered waves and timers made the remaining frames. A count by content showed otherwise: **the 5% of reads made about 45% of them.**
A coordinator sent 1,020 frames a second for commits, 670 for confirmations, 610 for releases, 560 for first steps, 550 for appends and 500 for ReadIndex heartbeats, each of which has a reply.

## Many shapes at a low rate

`bench varied` at 3,000/s from 32 clients gives each gateway 1,000/s, for which it chose ticks of 2 ms. In one run of each build, a commit took 2,300 µs against 2,100 on 0.7.0, and the p50 was 5.4 ms against 3.7.
The generator's share rose as much as the nodes', so the CPU time is probably equal. **There is no gain at this rate.** Ticks now start at 1,667/s for a gateway and 5,000/s for a client, with a period of 5 ms; that was not measured again.

## What remains at 40,000/s

With ticks of 10 ms and cohorts, `bench checkin` took 6.2 cores with the JIT, at a p99 of 29 ms, in one run beside 18 busy cores. **The target of 4 cores is not reached.**
A profile at ticks of 8 ms, before cohorts, had 169 µs for each check-in:

| Part | µs | What would cut it |
|---|--:|---|
| Peer sockets in the kernel | 25 | Fewer frames: 300 for each tick, where one wave of each stage needs about 110 |
| The peer network in Java | 15 | The same. It is 15 µs a frame, spread over 60 methods with cold caches, none above 0.5 µs of a check-in. |
| Log writes and syncs | 18 | Each sync blocks for the data, for the inode and for the flush. The inode's write is 1.6 µs. |
| Loops, timers and heartbeats | 10 | The topology's heartbeat is 1.5 of it. |
| Wake-ups | 8 | A paced thread wakes even if its last iteration found nothing: 3 µs. Not tried. |
| JIT, 30 s after the start | 21 | It falls to a third within another minute. |
| The transactions' own work, and gRPC | 72 | |
