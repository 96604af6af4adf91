# Should the ahead-of-time cache be automatic?

After a kill of all nodes at 40,000/s, new check-ins were normal in 16.5 s without the cache of `bin/train` and in 12.3 s with it, in one run each. The target is 10 s.
Local clusters now use the cache if it exists. Creating it is still a manual step, because no automatic way has been found harmless:

| Option | Objection |
|---|---|
| Train before a node's first start | 90 s more downtime for each node of an upgrade, and after a crash that follows an update of the JDK |
| Train in the background | Four more JVMs beside a serving node, which can exhaust a container's memory and makes the node shed its leaderships |
| Record the serving node | JDK 25 writes the profile only at a normal exit, so a crash gets nothing |

None of them was built. The likeliest is a much shorter training in one small process.
