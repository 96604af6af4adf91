# Timed-out resolves and reads stay buffered, and are sent late

**Found by** a developer, who followed a tester's lead: at 40,000 events a second, an application with a virtual thread for each event, `resend(false)`
and a timeout of 1 s did not resolve its ids within 30 s of a recovery. Its process had 22 GB.

**How it showed.** Of 100,000 resolves that timed out while the node did not read, all 100,000 reached the node afterwards.

**Cause.** Only new transactions waited in the client while a connection was congested. Resolves, outcome lookups, snapshot reads and feed reads went
into gRPC's buffer, which has no limit. Their timeout freed their permits but not their bytes, so each retry added a copy ahead of all later calls.

**Fix.** They wait in `NodeStream` too, ahead of new transactions, and their timeout removes them.

**Test.** `ConnectivityTest.resolvesThatTimeOutOnACongestedConnectionAreNotSent`.

## The lead

The miss was not reproduced. These runs, one each, preceded the fix. Three nodes and such an application shared 4 cores. The application had a heap of 4 GB,
wrote one document for each event, and kept its rate during and after an outage of 10 s.

| Events a second | Outage | After a failure | Longest backoff | Backlog gone after |
|---|---|---|---|---|
| 10,000 | Partition | Resolves after UNKNOWN | 1 s | 6 s |
| 10,000 | Partition | Resends | 1 s | 9 s |
| 10,000 | All nodes paused | Resolves after UNKNOWN | 100 ms | 5 s |
| 20,000 | All nodes paused | Resolves after UNKNOWN | 1 s | 11 s |
| 20,000 | Partition | Always resolves | 1 s | 5 s |
| 20,000 | Partition | Resolves after UNKNOWN | 100 ms | 19 s |

The client resent nothing. After each recovery, the heap held one `Call` for each live thread, within one, and under 140 MB in all. The slowest run had 229,000 waiting
threads, which made up to 320,000 calls a second. The client refused most of them at `maxInFlight`, and garbage collection took 3.2 s of the 19 s.

The rate of 40,000 a second was not run, so whether the buffered resolves caused the tester's miss is not known.
