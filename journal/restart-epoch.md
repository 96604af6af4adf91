# The restart epoch

**Problem.** A shard whose voters had all rebooted resumed first, and was compared with each member later, pair by pair. Every new path for a position needed another check: term gaps, an audit of coordinator logs, lists of other voters in each prepare, loss notices, watermarks. Seven known issues remained, and two of the checks ran for every message.

**Decision.** Such a shard resumes only in a new epoch, which the metadata shard commits, and which each node checks once against all that it knows. Nodes of different epochs do not connect. [The rules](../docs/internals/old-disks.md#restart-epochs) follow a model of four shards, which had no violation in 36 million states and 500,000 random runs, and seven weakened variants that each failed.

## What the model omitted

It has one process for each shard. With Raft, these questions remained:

| Question | First idea, and why it fails | Answer |
|---|---|---|
| When is a cut final? | "Most voters are unproven." A voter that is catching up acknowledges, so the leader commits beyond the cut, and an ordinary reboot would revoke the epoch. A frozen majority of one half of a joint configuration does not always block either. | Every voter must answer as frozen; the others are told to probe. A voter that is catching up counts toward the proof, so a quick rolling reboot takes no epoch. |
| How does an unproven metadata shard commit its own epoch? | Let one voter decide. With one old disk it forgets that, and makes a sibling. | Its voters elect a leader without becoming recovered. All of them are frozen first, so any leader knows that it may commit only an epoch. |
| Which own entries count? | The end of the log, as in the model. A former leader's uncommitted entries would revoke an epoch within the bound. | The commit index, and the log's last term. That missed current disks which had restarted, and so knew no commit index: a test read a lost commit as absent. Now a majority of logs beyond the cut also revokes. |
| How are revoked nodes salvaged? | They keep their epoch, and then never reach the node with the record. | They suspend their replicas, forget all leaders, and present the epoch of the others. |
| Can the stored epoch be older than the log? | One file. With a lost or restored volume, the log's positions would revoke a correct epoch. | One copy on each volume. |
| What about a split's child? | It asks like any shard. Its inherited position arrives beyond the cut, and without a request it never became ready: 8 of 300 seeds. | An undecided child is a new group, and a decided one asks only once a voter has inherited. |
| Which shards show that a directory of only replicas is an older copy? | All that the metadata places there alone. The source of a move ends at the handover, so a power loss stopped every shard of its node, as a simulator seed showed. | Only those whose logs name no other voter. |
| May a replica with a lost checkpoint ask? | Never, since its floor passes the cut. Groups of two then waited for ever: 4 of 600 seeds of `RandomFaultTest`. | It asks unless most voters are damaged. |

## The time of a power loss

Simulated milliseconds from the reboot to the first commit on three shards: the median of nine, and the range.

| Reboot of | 0.7.0 | With epochs |
|---|---|---|
| 3 nodes | 2,164 (2,121 to 2,211) | 2,090 (2,065 to 2,116) |
| 9 nodes | 2,166 (2,144 to 2,252) | 2,115 (2,090 to 2,206) |
| 5 nodes, five replicas | 2,162 (2,132 to 2,167) | 2,106 (2,074 to 2,210) |
| 9 nodes with external databases | 3,086 (3,039 to 3,222) | 3,081 (3,057 to 3,163) |
| The 3 row nodes of 9 | 440 (329 to 539) | 324 (215 to 340) |
| 3 nodes, one replica | 1,988 (1,957 to 2,038) | 2,074 (2,022 to 2,144) |

The preferred voter with the newest log campaigns at once, which saves more than the epoch takes. An only replica had no election timeout to save. Most of each time is the 2 s in which a node listens for unknown members, or the 3 s of the lease.

## Tests of the rules

Each of 18 switches disabled one rule, and a simulator test then failed. Three rules had no failing test at first: the handshake's requirement, the metadata's cut, and the freezing of a recovered voter. In the existing tests another rule had stopped the images a moment later. The check of a replica's own commit index has no test of its own.

## Costs

- The product has about 800 more lines: 2,231 went and 3,050 came, with the history of starts. The estimate had been 1,900 and 800. It omitted the questions above, and what a mixed cluster needs: the lists of other voters, and the stored gaps and losses of 0.7.0.
- Each epoch reconnects all nodes, and needs the metadata shard.
- Once old images have resumed, their presumed aborts are final, and the current disks no longer heal the cluster.
- With `replicas: 1`, the watermarks are gone: an image from the node's last run can lack transactions that no other node took part in.
- Before cluster version 8 an unproven shard awaits every member with a replica.
