# Copies of a node

**Problem.** A copy of a data directory, started on another machine with an unchanged `cluster.yaml`, presented the same handshake and certificate as the original. Peers admitted its
connection, and answered on it. So a staging copy of production could vote, lead and commit there.

| Option | Result |
|---|---|
| Bind a directory to its host | A cloned machine passes, and a volume that moves to a new machine fails. |
| Refuse a second connection with one node id | The first to connect wins, which may be the copy. A rebooted node waits for its old connection to time out. |
| Send only on connections that a node has dialed itself | The copy's messages are still believed, and TCP acknowledgements no longer travel with data. |
| Probe the member's address, and compare a random process id (chosen) | The address is the one thing that a copy cannot share. |

The probe is a connection of its own, which ends after the handshake. An ordinary connection in its place would make the other end probe back, and could be given a frame just before it closed.
The answering end still replies at once, and pauses reading instead: two nodes that each held their reply until the other had answered would wait forever.
A peer's identity is recorded only after the probe. Otherwise a copy that had run `cluster recover` in isolation could offer its epoch to the original.

**Cost.** One more connection for each pair of processes, once. Each node must be able to dial every other, and a node with a new IP address waits until its name resolves to it, so the JVM caches names for 1 s instead of 30.
A node whose file gives itself a wrong address no longer receives the metadata that says so, so the handshake tells it.

`CopiedNodeTest` has the cases.

## Copies that reach only the databases

**Problem.** A copy of all directories needs no peer of the original. If it reached the same PostgreSQL or MongoDB, its leaders took the fences as any new leader does.

| Option | Result |
|---|---|
| An advisory lock for each node | MongoDB has none. A database restart frees it for whoever connects first, and a dead host keeps it until TCP times out. |
| An expiry time in the record | It depends on clocks, and every lease has expired after an outage. |
| Release the record at a clean stop | It saves 3 s on a move, but a copy would acquire it during any restart. |
| A counter that a newcomer watches (chosen) | It needs only the newcomer's monotonic clock. A reboot or move costs 3 s. |

The holder is the host name, path, device, inode and boot id. The directory's lock admits one such process, so a restart need not wait. Host name, path and boot id alone are equal in two containers of one machine.

The first version had one lease for each node. That left two gaps: the copy of a stopped node acquired its lease, and wrote before the other copies had halted; and a copy that a supervisor kept
restarting won as soon as its original was down for 3 s.

| Option | Result |
|---|---|
| A node votes only with its lease, so a copy needs a quorum of leases | A restarting copy collects that quorum during a rolling restart. And a node that reboots while a database is down cannot vote, which stops shards that do not use that database. |
| A lease that a holder must have renewed within the timeout | A slow database would stop the flushes that relieve it. It would not keep a copy out, only end a displaced original a second earlier. |
| One lease for the cluster, joined through a peer (chosen) | Any one running node keeps all copies out. A rebooted node no longer waits 3 s, unless all have rebooted. |

Four details each answer a failure of a simpler version. The simulator found the last:

- Only a call to the database starts a generation. If the renewal timer could, the copy of a single node would take the lease during a full restart, and halt its original.
- A generation starts by a compare-and-set on one record. With one for each node, a copy and a rebooted original could each take some.
- A known copy writes a marker, since otherwise it waits for the next full stop. It needs three renewals as proof: one can be a dead process's last write, and one a database that returns to a newer state.

A lease is stored only in a database that records the cluster. Otherwise a renewal would create `twofold_internal` in a database that is about to be restored. A foreign key removes a trial's leases with its cluster.
- The records of expelled nodes do not count. One that was cut off from its peers, but not from the database, kept the rebooted survivors out for ever.

On real processes, with the copy in a network namespace that reached only the two databases, a copy of all nine nodes moved no fence in 25 s while the six original store nodes were down.
Two earlier trials isolated it with `--blocked-peers-file`, which takes effect only after a node's first heartbeats. Those copies ran at their originals' addresses, so the coordinators rightly took them for the nodes.

Every simulated node with external stores now holds leases. `IsolatedCopyTest` runs two whole clusters on the same databases, and `NodeLeaseTest` has the single steps.

## The timeout after a database's failure

Seeds 240000288, 240001284 and 240001588 at `d4be2ffe` had no final outcomes 5 s after their repair. In each, all nodes rebooted and the database then failed briefly, so the nodes waited the documented 15 s.
The first guess, that the lease's wait began only after the contact wait, was wrong: the founding id is on the disk.

| Option | Verdict |
|---|---|
| One timeout of 3 s | Meets the bound, but a copy that starts during a database's failover would usually displace its original. |
| A timeout that grows with the observed outage | A process cannot know when the outage began. |
| Renewals with a timeout of 1 s, on their own connections | Needs a second client for each database, and a starved process would stop renewing. |
| Each renewal is logged on the node's disk, which proves a reboot | A sync every second, and replaced disks still wait. |
| The simulator allows the 12 s, only if nobody has renewed since such a failure (chosen) | Safety is unchanged, and every other seed keeps its 5 s. |
