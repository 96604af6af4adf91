# Open gRPC calls exhausted the heap

Entry: `memory3-2`. Found by a developer, who looked for the gRPC form of `limits3-3`.

**Symptom.** 100 connections, each with 4,000 calls whose request had not arrived, ended a node with 384 MiB.

**Cause.** Calls were limited for each connection, not for the node.

**Fix.** A node keeps one open call for each 4 KiB of `buffer_budget`. Past that it closes the connection with the most calls, so that one client cannot keep the others out.

**Test.** `ClientConnectionsTest`.

**Cost.** At the smallest budget a node keeps 24,576 calls. The calls of a closed connection have an unknown outcome, as after any disconnect.
