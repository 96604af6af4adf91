# The dashboard makes untrue statements

Entry: `dashboard-7`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** A read-only id "has not arrived", a resumed node says that shards "did not answer", an active client "is silent", repeated spaces in a key collapse, and the abort command lacks the TLS options.

**Test.** None yet.
