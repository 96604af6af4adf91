# Raft

## Why it is our own

Twofold runs about 56 groups in three to nine processes, needs a deterministic simulator, and must survive a disk that
comes back old. Three libraries were measured before the design was fixed: three JVMs on 32 cores, 56 groups, an empty
state machine, entries of 4 KiB. These figures were not repeated for the present code.

| Library | Entries in flight per group | Entries/s | Cores | CPU per entry |
|---|--:|--:|--:|--:|
| Ratis 3.3.1, tuned | 8 | 11,264 | 24.4 | 2,167 µs |
| JRaft 1.4.1 with a shared log | 8 | 61,098 | 21.3 | 349 µs |
| MicroRaft 0.9 with our loop, log and transport | 8 | 51,432 | 3.6 | 69 µs |
| A bare replication loop without elections | 8 | 74,848 | 3.5 | 47 µs |

The load needs about 58,000 such entries a second. Ratis and JRaft spend most of the machine on some 2,400 threads and
cannot run under an injected clock. MicroRaft is cheap and deterministic, but has one append in flight per follower and
heartbeats in whole seconds. In a simulation it also lost 100 acknowledged writes when a follower returned empty and
voted, as standard Raft allows. None of them has R18.

## Decisions

**Discarding replies in flight.** Tagging replies with the sender's incarnation fails, because the receiver cannot tell
which of two random incarnations is newer, and a counter would sit on the disk that is in doubt. Instead the requester
draws a session number and redraws it on a probe. A dead process cannot repeat a number drawn after its successor spoke.
A replayed old probe costs one redraw.

**Learners skip the full probe.** Read literally, R18 makes a new replica wait for the dead voter that it is to replace.
A leader now admits a node after a ReadIndex round, if the node is in no configuration from the committed one on. That
configuration holds every committed entry and decides every later election, so the node's past promises are irrelevant.

**The final configuration goes to its own voters only.** Otherwise a removed node can hold the longest log, refuse every
candidate of the joint configuration, and be unable to campaign itself. Letting non-voters campaign fixes that, but
opens a hole in R18, since nobody probes them. So a leader that is being removed hands over while the configuration is
joint.

**Learners are not logged.** They affect no quorum, and the placement repeats its request to each new leader.

**Timeouts count ticks.** With a clock, every long GC pause on a follower starts a pre-vote. Ticks are aligned to save
wake-ups, so a timeout in whole ticks would split one election in five. The rest is in milliseconds, and follows the order of
succession ([failover.md](failover.md)).

## Catch-up that ends

A leader kept the log for a snapshot only up to four times `log_retention_size`. It then released it, and the next snapshot met the
same end. In the simulator that took `catch_up_rate=256KiB`; with the defaults, a shard of about 2.7 GiB at 100 MB/s of writes.

| Option | Verdict |
|---|---|
| A throttle that rises with the log's growth | Needed, or a low rate never gains on the log. Not enough: a large shard is bound by the disk and the network |
| Refuse writes until the copy ends | Turns the repair of one replica into an outage |
| Send the log beside the snapshot | Moves the same limit to the follower's log |
| Retain the log while the peer advances | Chosen, with the first. The disk is the real limit |

"Advances" must be something that can happen only finitely often, or a follower with a full disk fills the leader's too. It is an
acknowledged chunk, or a new minimum of the lag. The log also stops copying entries forward meanwhile, which would rewrite the
backlog four times a second. The simulator draws 256 KiB/s again.

## Catch-up under load

With 0.2.0, an emptied coordinator was reported to be still behind after 213 s at 40,000 check-ins a second with three feed readers. The floor of the throttle was
only one cause. Each of the first four has a simulated test that failed before its change.

| Cause | Change |
|---|---|
| 600 ms of silence ended a transfer and released the log | It takes 10 s |
| A tick without a request, as during a slow read, reset the grant to 64 KiB | Grants accumulate while a backlog exists |
| Slow commits held the share at a sixteenth | The floor rises to half within 4 s |
| A takeover from a busy leader restarted its transfers | None while a voter catches up |
| The lag had to reach a new minimum every 10 s | Acknowledgements every 10 s, a new minimum every 2 minutes |
| Chunks queued behind feed scans and checkpoints | Threads of their own |

Single runs on nine 4-core machines with that load, 19 shards and 550 to 600 MiB of checkpoints. The changes were applied to 0.2.0 together, without the one
to takeovers, which these runs revealed. The status was sampled every 6 to 7 s. No check-in failed while the node caught up.

| Coordinator cores | Code | Caught up after | Transfers begun | Worst p99 of a second |
|--:|---|--:|--:|--:|
| 4 | 0.2.0 | 45 s | 19 | 1.6 s |
| 4 | Changed | 43 s | 23 | 3.7 s |
| 2 | 0.2.0 | 79 s | 33 | at least 1.5 s |
| 2 | Changed | 49 s | 27 | 6.9 s |

These machines did not reproduce the 213 s, and showed restarts of 0.2.0 only with two cores. The guaranteed share has a price: a leader
that is near its limit serves its clients later for some seconds.

That price was mostly not the share's. A later run with the same load showed two other causes:

- **Collector pauses of 200 to 460 ms on both senders, every 3 s.** Chunks of 1 MiB passed through buffers of 2 MiB, which G1 allocates outside the young generation. With
  that generation fixed at 70%, they filled the heap before they reached the 45% that starts a collection. Each collection then grew the heap, and touched the
  new pages inside its pause. The threshold is now 18%, after which no pause exceeded 35 ms, and a chunk has 768 KiB.
- **Shedding restarted transfers.** The pauses and the transfers saturated the senders, which passed shards to each other. A shard now stays while its snapshot is sent, and a peer gets
  three at a time, so the first shards return to it while the others wait.

Single runs on one set of machines, with an emptied coordinator. The last two rows have both changes, but still chunks of 1 MiB. No check-in failed, and each audit passed.

| Load | Code | Last snapshot installed after | Transfers begun, of 19 shards | Seconds with goodput under 95% |
|---|---|--:|--:|--:|
| 40,000 a second and three feed readers | Before | 38 s | 29 | 18 |
| The same | Changed | 24 s | 19 | 1 |
| 100,000 a second | Changed | 15 s | 19 | 6 |

## Repairing a damaged checkpoint

A checksum mismatch halted the node, with all its healthy shards, until an operator deleted a directory. Deleting it automatically is
not safe: if all three replicas do so, R18 finds three empty logs and the shard starts again, empty. Waiting until the other two have
elected a leader is not live: a rebooted peer needs the damaged replica's answer to its probe.

So the replica restarts at once without its checkpoint, but its hard state keeps the position at which its log ended, as part of the
floor. That position may be an uncommitted entry, which stalls nothing, because the next term passes it. The files are renamed, and
deleted only after recovery. The simulator's supervisor no longer accepts a halt for a damaged checkpoint.

## A node that returns to its former host

Release 0.1.0 lost an acknowledged write when a node ran on a second host from a copy of its directory and then returned to the first,
whose witness still matched the old disk. `IncarnationTest` reproduces it, and R22 is the answer. Choices within the rule:

| Question | Choice |
|---|---|
| One number for a node, or for a replica? | For a replica, in its hard state. Replicas reach their floors at different times and have different peers |
| Ask for the numbers, then propose? | One round: the probe proposes, and repeats if that was too low. A random step of up to 2^32 makes a repeated probe recognizable without a stored nonce. The wall clock is a lower bound, so an empty disk rarely needs the repeat |
| Refuse a *higher* number too? | No. A learner or a lagging new voter would force a healthy leader to probe. Numbers that a witness can resume increase in real time, so a higher one is never the stale one |
| Learners | Only one leader records a learner's number, so two starts could each hold one that is unknown to the next leader. A learner therefore never trusts its witness, which costs one answer from the leader |
| New voters | A voter that joined after the move never saw the probe. Configuration entries carry the leader's numbers |

The cost is one sync before a probe is answered, and eight bytes in each message.

The new random draws moved all seeds, which exposed two older defects. In 4 of 300 seeds a group of two voters stalled: one had lost its checkpoint, and its floor was an
uncommitted entry that the other lacked. And with equally slow disks everywhere, a leader that happened to trail by 250 ms handed over; the threshold now grows
with the others' own delay.

## Heartbeats for each pair of nodes were not built

The guess was that 57 groups' heartbeats and ticks made an idle cluster cost 0.7 cores. Once the loops shared few threads, nine idle nodes used 0.29 to 0.32 cores on a
loaded machine, after their compilers had finished. Timers are aligned and a frame holds all groups' heartbeats, so Raft was a fifth of a document node's samples. At 40,000
check-ins a second Raft's own code, without the log, was 1.8 of 115 µs for each check-in. Neither pays for a second liveness protocol.

## What went wrong

`RandomFaultTest` found the first three. Each had survived an argument on paper.

1. **An old disk recovered from the wrong peers** (3 of the first 200 seeds stalled or
   went wrong). Its configuration named voters that had
   been removed and were rejoining empty. They answered, its own log was the newest heard, and it finished recovery.
   Now a recovering replica also tells the prober whom it is probing, and anyone who sends a message is probed.
   Leaving probes out of "a message" stalled 1 seed in 20,000; with them, all 20,000 pass.
2. **The rejoining learner then followed the old disk** (1 seed in 500), forgetting the voters that it was created for.
   The first fix kept those voters forever, and a scenario test showed the cost: after a reboot the group waited for the
   dead node that it had replaced. They now count only until the learner has caught up once.
3. **A snapshot was installed without its middle** (1 seed in 600, after several hundred seeds had passed). The receiver
   trusted stop-and-wait never to send a chunk early. A replayed first chunk reopened the transfer after a restart, and
   the sender's current chunk was taken for the second.
4. **A finished move was forgotten in a power loss** (found by the cluster simulator). A restarted replica knew only its
   checkpoint's configuration to be committed, and waited for voters that had been deleted. Forcing a checkpoint after
   each change only narrowed the window, and a full disk kept it open. The committed configuration's position is now in
   the hard state, and synced before the move counts as complete.
5. **Only a stalled disk triggered a handover.** On nine machines, a node with 450 ms syncs kept its leaderships and the
   cluster's p99 rose to 8 s, because a leader commits only what it has synced. The test is now relative: the leader
   hands over when a quorum without it is 250 ms ahead. If all disks are slow, nothing moves.

## Do the tests notice?

Each rule was disabled in turn, with 25 random seeds:

| Mutation | Scenario tests that fail | Seeds that fail |
|---|--:|--:|
| No probe | 15 | 6 |
| No floor | 5 | 3 |
| Replies survive a probe | 3 | 4 |
| The vote in the adopted term is kept | 2 | 0 |
| A read reuses the last round | 2 | 4 |
| The leader commits beyond its own sync | 0, now 1 | 0 |
| Entries of earlier terms commit by counting | 0, now 1 | 0 |
