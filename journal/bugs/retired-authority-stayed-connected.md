# A node with a retired authority's certificate stayed a member

Entry: `clients6-11`. Found by a tester of the clients.

**Symptom.** It read later commits, and `status` had no warning.

**Cause.** A reload of `ca.pem` affected only new connections.

**Fix.** After a reload, a node closes each peer connection whose certificate no present authority has signed. While `ca.pem` has two authorities, a node warns if its certificate is from the older one.

**Tests.** `AuthorityRotationTest.nodeThatMissesTheSwitchIsNamedAndThenDisconnected`.

**Cost.** The step `retire` reconnects the peers whose connections predate `switch`.
