# Version gates and finalization

## Problem

Up to 0.4.0 peers needed an equal `peer_protocol`, opening a directory made earlier releases refuse it, and the cluster version rose by itself. So an upgrade stopped every node
and could not be undone. Whatever the old side of a mixed cluster must do has to be in 0.5.0, one release before its first use.

## Finalization

| Option | Verdict |
|---|---|
| One metadata change, decided by cached handshakes | A node may have been rolled back since its handshake, and an old node that has not seen the change is a legal peer of another that has not. |
| The command tells each node to mark its directory, and then commits | Rejected on paper. If the command dies, some directories are marked and nothing records it. A delayed mark can arrive during a later rollback. |
| The metadata records the required version, nodes mark and confirm, and its leader commits | Chosen. One atomic change is the point of no return, it has a change token, `status` shows it, and any leader resumes. |

The first plan had a node refuse earlier releases once it knew the new cluster version. That leaves a path: A knows it and sends a new log entry to B, which does not yet,
becomes leader and replicates the entry to an old C. So the mark refuses them, one step earlier. The price is that a node that is rolled back between the check and the record stays out until it is upgraded again.

Overlapping ranges alone would let a release with versions 6 and 7 join, on an empty disk, nodes with 5 and 6 that still run at 5. Its handshake would then have marked
all of them. An empty directory therefore adopts an identity only if it supports the required version.

The required version is an entry of the metadata's settings, like the replica count, so the metadata's format did not change.

## The resend hash

It was that of `toString()`, which changes with every new or renamed field. Reflection over records would have kept the dependence on names. The protobuf encoding has neither problem, and exists for every change.

Entries that 0.4.0 recorded cannot be matched without keeping its `toString()` forever, and an unmatched resend would get "not applied" for a change that was applied.
Tokens now carry the complement of the founding id's hash, so those of earlier releases count as foreign and get UNKNOWN with EXPIRED, which is true.

## Format samples

About 250 classes write to a `ByteWriter`. Fixtures written one by one would miss the next new encoder, so the test finds the encoders in the bytecode and generates their arguments.
Each value is seeded by its path and not by one random stream, so that a new field shifts no other value.

That gives bytes for 186 methods. It fails for encoders of mutable state and for lambdas, about 100 classes, among them `Execute` and the prepare record. They get only the
sequence of their `ByteWriter` calls, which shows an added field but not two swapped fields of one type. Recording the simulator's traffic would cover them, but any change of the code changes what a seed sends.

## Trials

A scratch build of `badd36f9` had cluster version 6, and a new encoding of the metadata behind its gate.

| Check | Result |
|---|---|
| `verify --previous-release`, seed 307789241 | No violation in 200,601 transactions under 12 faults, one of them a recovery of the mixed cluster |
| The samples of version 5, against a gated change of the metadata and an ungated one of the heartbeat | Only the heartbeat is reported |
| No confirmations (R76) and no range check (R77), in one build | The scripted test of each fails |

Nine nodes were upgraded in turn with SIGTERM and `cluster wait`. They shared four cores of a busy machine with the generator, so these are no benchmark figures. Each is one run, without the drain of running calls.

| Check-ins a second | Restarts in the window | Committed | Failed | p99 | p99.9 | Maximum |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 9 | 165,128 | 0 | 237 ms | 823 ms | 1,188 ms |
| 5,000, which saturates the cores | 5 | 750,549 | 0 | 2,753 ms | 4,456 ms | 6,881 ms |

So 99.99% within 1 s is not shown. The stop was the suspect, but the three long stalls at 5,000/s came 15 to 25 s after a SIGTERM, toward the end of `cluster wait`.
That suggests the return of leaderships to a cold JVM, which was not profiled.
