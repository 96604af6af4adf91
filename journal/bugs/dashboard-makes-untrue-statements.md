# The dashboard makes untrue statements

Entry: `dashboard-7`. Found by a tester of the dashboard. Fixed.

**Symptom.** A read-only id "has not arrived", a resumed node says that shards "did not answer", an active client "is silent", repeated spaces in a key collapse, and the abort command lacks the TLS options. Copying that command stops the updates of its list (entry 38).

**Cause.** The page took a missing outcome for a missing request, and a transaction between two calls for a silent one. A resumed node sent its only request on connections that its peers had closed. Cells collapsed whitespace. A selection, which stops updates, outlasted the copy.

**Fix.** The lookup says that no outcome is stored, and which requests store none. An inspection resends each request once, and has each transaction's idle time: a client is silent after 1 s. Text keeps its whitespace. After a sign-in the command has `--ca-file` and `--token-file`. A copy clears the selection.

**Test.** `DashboardDataTest.inspectionSurvivesTheLossOfItsFirstRequests`; the tests of repeated spaces, a read-only id, a step every 100 ms and the TLS options in `dashboard.test.js`.

**Cost.** Each of the two rounds of an inspection waits 1.5 s for an unresponsive leader, not 0.75 s.
