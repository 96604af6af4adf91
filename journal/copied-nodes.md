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
