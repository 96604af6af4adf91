# Bulk and background transactions

## Problem

Admission counted requests, whatever their size or sender. On 8 cores at half of the sustainable rate, 64 concurrent transactions of 1,000 documents took the p99 of unrelated check-ins from 45 ms to 5.2 s.
So did vehicles that uploaded hour-old check-ins. The aim is 5 times the p99 alone with default priorities, and twice with `background`, while the neighbour gets 70% of the spare capacity.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Charge each participant's credits by size | Credits aim at a queue of 100 ms, which every transaction would still share. A second, shorter target needs a second estimate for each pair of shards, from few samples. |
| Priority queues in the participants | The time is lost in shared loops, logs and cores, which no queue of requests orders. |
| A fixed limit of operations in flight | Right for one cluster size and load. |
| **A window on each gateway that follows the ordinary transactions' latency** | Chosen. It measures the harm itself, whatever resource is short, and changes no peer message or format. |

## Design

- **Waiting transactions are unbound,** so a refusal costs little and nobody waits for their locks.
- **The signal** is the upper quartile of a sample of ordinary latencies in each 100 ms, against the lowest smoothed value of the last 20 to 40 s. The hot path pays for one comparison, and for a sample in each millisecond.
- **The base must not creep up** under a lasting job. Every 15 s on the wall clock, all gateways use their smallest windows for 0.6 s.
- **An unused window shrinks,** or the next job would start with all of it.
- **A transaction counts for at most 800 ms,** so that one in a lock queue or on a paused shard does not stop its class.
- **Without ordinary traffic nothing waits.** After its last transaction the windows double every 300 ms, and they return to their sizes with its next one.

The window does not help if the neighbour holds locks that ordinary transactions need, or sends small transactions with fresh ids at the normal priority. Those still share the credits.

## Measurements

35,000 live check-ins a second on 8 cores, one run. The figures of 0.7.0 are from another day.

| Neighbour | Live p50; p99, ms | The neighbour's rate | Live p99 on 0.7.0 |
|---|---|---|--:|
| None | 12; 35 | | 45 ms |
| 64 transactions of 1,000 documents in flight | 20; 46 | 202/s, against 238 without the check-ins | 5.2 s |
| The same, as `background` | 18; 43 | 203/s | |
| 300,000 old check-ins of 2,000 vehicles at once | 125; 1,859 | 12,800/s | 1.6 to 8 s, with twice as many |
| The same, as `background` | 18; 942 | 12,900/s | |

The background backlog more than doubled the syncs, since its transactions started between the ticks of the live ones. They now start at the ticks, and the smallest bulk window is a quarter of what it was.
Aligning them always was wrong: beside light traffic without ticks, the bursts raised its latency to 11 ms where 8 is the aim, in `PriorityTest`.

A second run split each backlog into phases of 3 to 8 s, on a busier machine where the p99 alone was 24 to 60 ms. Five of eleven phases had a p99 of 59 to 270 ms, and the others 0.3 to 2.4 s. The warm backlog drained at 26,900/s.
The generator, which holds the backlog and the live callers in one heap, paused for 250 to 675 ms five times, and the bad phases also had thousands of grouped writes.
My reading is that each pause looked like the end of ordinary traffic, after which the first version released its whole queue at once. The windows now grow gradually instead. **That change is tested only in the simulator, so the backlog's target is not shown to hold.**

## A slow node and the client's limit

On 12 machines at 600,000/s, three slow coordinator nodes queued requests until those filled the client's 65,536 permits, and calls for the healthy nodes failed too. Unsent calls already yielded their permits to new ones, but these had been sent.
`NodeShares` now keeps a node's further transactions unsent once it has both its equal share and as many permits as are still free. One slow node then takes at most half of the limit, and three of twelve at most three quarters.
A fixed equal share would waste the limit whenever leaders or latencies are uneven. The effect on separate machines was not measured.
