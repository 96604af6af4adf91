# Detecting a node's former data directory

**Problem.** After a node had moved, only the external databases knew its former directory (`FormerDirectories`). Former directories that started while no database answered resumed, and served stale data: [`history7-3`](bugs/former-directories-served-while-the-moved-nodes-were-stopped.md) and [`repairs10-3`](bugs/current-directory-followed-the-former-ones.md). Each repair had added a condition to the lease.

**Decision.** Each start whose replicas have recovered stores a random id, and the peers remember the latest (`StartHistory`, R300). A directory that lacks a remembered id needs a recovered majority. It compares contents, not paths, so a directory that moves back with all its data needs no `accept-move`, and it covers the built-in stores. Both expected failures of `IsolatedCopyTest` pass.

| Option | Result |
|---|---|
| Ids in handshake attributes alone, as in the prototype | Passes in the simulator, which repeats the handshake with every message. A real peer sees attributes only when it connects, so it would never learn of a new start. Starts are now announced in a message; only the peers' memory is an attribute. |
| Only the latest id, with a counter | Former directories with valid witnesses recover by themselves, and pass the counter after one restart. The last 32 ids are kept. |
| Skip the check once the start is recorded | The same directories record their start before a peer connects. A missing id now refutes the witness at any time. |
| Record a start once all running replicas have recovered | Holds on an empty directory before its first replica exists, and would lock out the real one. Every placed replica must be active. |

**A wrong guess.** I expected only tests beyond the bound to change. Two of `ClusterRecoveryTest` failed: with one voter expelled, an old image of a survivor never had a recovered majority. An expelled voter now counts toward the proof, since the recovery's floor replaces it.

**Cost.** Images that have recovered make the current disks lack a start, so those no longer heal the cluster.
