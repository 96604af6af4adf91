# Goodput collapses under a backlog of retries

Entries 4, 5, 7, 17 and 22 of [the earlier issues](../earlier-issues.md), rerun by a developer. **Open.**

**Symptom.** After all nodes restart under load, few transactions commit for tens of seconds, and the backlog lasts over a minute. Resolves still end in time.

Each figure is of one run, on four cores of a busy machine. Three nodes with all roles shared them with a Java client, and with the databases if any. The client sent check-ins at a fixed rate,
with 10% more reads, and retried after 0.1 to 1 s. All nodes were killed and started again. Times count from that start. The reads found no wrong answer; the final audit was not run.

## Resolves

The rate was 10,000/s, which is about the capacity. Half of the failed ids were resolved, and the others resent.

| Code | Outage | Most waiting resolves | First answer to a lookup | No earlier id awaits its resolve | Note |
|---|--:|--:|--:|--:|---|
| `1efc05f8` | 10 s | 105,000 | 13.6 s | 23.1 s | A build shared the cores |
| With the handover's fix | 30 s | 226,000 | 15.2 s | 26.1 s | 9,000 were pending before the outage |
| 0.3.0 | 30 s | 265,000 | 21.9 s | 37.9 s | 63,000 were pending before the outage |

So no run missed 30 s from the recovery. Resolves bypass the admission queue, as `OverloadGoodputTest.resolvesAfterAnOutageDoNotWaitForTheBacklog` checks. The time grows with
their number, so these runs prove nothing about 40,000/s.

## Commits

The outage lasted 10 s, and every id was resent until it committed.

| Case | Code | Rate | Largest backlog | Backlog after 70 s |
|---|---|--:|--:|--:|
| Coordinator placement | `1efc05f8` | 5,000/s | 155,000 | 53,000 |
| Default placement | With the handover's fix | 5,000/s | 154,000 | 60,000 |
| PostgreSQL and MongoDB | `1efc05f8` | 300/s | 11,700 | 5,200 |
| PostgreSQL and MongoDB | 0.3.0 | 300/s | Over 9,200 | None after 60 s |

One run each does not show whether 0.3.0 recovers faster. With a build on the same cores, the cluster on databases committed almost nothing for 80 s, until the build ended.

## Simulator

`OverloadGoodputTest` lets each document shard handle 200 messages a second, and adds 4,000 retrying callers to 200. No two share a key. Three tests are expected to fail:

| Slow endpoint | Commits in 10 s with 200 callers | With the backlog |
|---|--:|--:|
| Participants | 331 | 0 |
| Participants on a database | About 340 | 0 |
| Stores, in the coordinator placement | 944 | 0 |

A database that only took 700 ms for each call caused no collapse, because its batches grew.

**Probable cause.** `Admission` always admits 1,536 transactions for each shard, oldest first, and stops counting them after at most 3.2 s. If the participants cannot run that many within
the timeout, they work on attempts that have already ended. No profile shows that the real runs had this cause.

**Fix.** None was tried. The window would have to shrink when admitted transactions time out, without shrinking for those that wait on a hot key or a failed shard.
