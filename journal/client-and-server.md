# The client and the gRPC server

## Problem

A check-in has a budget of 160 µs of CPU at 200,000/s, and one unary gRPC call costs 16 µs even with a direct executor. So requests
travel in batches on a stream. The client must also notice a paused node, which causes no TCP error, and must never report RETRY
for a transaction that an earlier send may have committed.

## Design

- **One thread owns a call.** A dispatcher is an I/O thread with a stream to every coordinator node. Tags, resends and
  timeouts are its own state, so a request costs one queue insertion and no lock or timer.
- **Batching is self-clocked.** At first the I/O thread polled every millisecond once 16 requests were in flight. [The edge's cost](edge-cost.md) has what replaced that.
- **Nodes announce what they lead.** Polling the status for leader changes would cost every client the whole shard list ten
  times a second. Pushing each node's view of all leaders lets an isolated node's stale view overwrite a fresh one. A node
  therefore claims only its own shards, and its claims end with its stream.
- **No request is sent before the node has spoken.** A request on a connection that never opened would have to be reported as UNKNOWN.

## Encoding

The first version converted between the model and the generated protobuf classes. In a profile of the cluster at 90,000/s, the
client spent 4.2 µs a request building some 40 objects, and another 5.3 µs serializing them on the I/O thread, where they were cache misses. The
server spent 3 µs parsing them and 1.2 µs computing a size for flow control.

The package `api.wire` now writes the model straight to bytes on the calling thread and reads it straight back. The bytes still
follow `twofold.proto`. The cost is about 1,100 lines of codec, which tests compare with the generated classes.

The table gives thread CPU time in µs per request, as the range of three runs. One process held the client and three servers, whose
service answers after 5 ms and does nothing else; the request is a check-in. Old and new ran side by side, for 3 s after 5 s of warm-up, on
a 32-core machine that was heavily loaded by other work.

| Version | Rate | Client I/O threads | Caller, with building the request | Client I/O | Server I/O |
|---|--:|--:|--:|--:|--:|
| Generated classes | 200,000/s | 4 | 2.0 to 2.4 | 12.3 to 14.1 | 13.5 to 15.7 |
| Direct encoding | 200,000/s | 4 | 1.5 to 1.8 | 5.9 to 7.6 | 9.0 to 12.8 |
| Direct encoding | 200,000/s | 2 | 1.4 to 1.6 | 4.0 to 4.7 | 6.1 to 7.3 |
| Direct encoding | 500,000/s | 4 | 1.3 to 1.6 | 3.8 to 4.6 | 5.5 to 6.2 |

The new version also skips the scan for timeouts unless one is due, and polls at 1 ms instead of 0.8 ms. Those two were not measured by themselves.

Much of what remains is paid for each batch, not each request: wake-ups, system calls and HTTP/2 framing. That is why fewer connections
or a higher rate are cheaper. The default stays at 4 threads on a large machine, because the application's callbacks run on them too.

## Mistakes

- **One limit for all requests caused priority inversion.** Under the `exclusive` workload, waiters for a lock filled the client's
  window, and its holder's commit was refused until the lease ended. The server's pause in reading had the same flaw. Both now
  refuse new transactions at a lower limit than steps of open ones.
- **A short silence was always a failure.** Against a single node on a busy machine, the client closed its only connection and resent to the
  same node. It now waits 5 s unless another node is ready. With several nodes that are all short of CPU, it still reconnects and resends more than it should.
- **A fixed 1 ms poll does not scale out.** With 32 coordinator nodes nearly every request became its own packet.
