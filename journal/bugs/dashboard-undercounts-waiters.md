# The dashboard counts too few waiters

Entry: `dashboard-3`. Found by a tester of the dashboard. Fixed.

**Symptom.** Of 60 one-shot puts that wait for a document, 6 are counted.

**Cause.** Writers of one document wait on their coordinators, and then share an attempt. The lock table sees one waiter for each group.

**Fix.** A participant names all waiters of a lock. Each coordinator reports how many transactions depend on each of them, and the merge adds those.

**Test.** `DashboardDataTest.everyWaiterForADocumentIsCounted` and `waitersAreCountedBeforeAndAfterTheirGroupStarts`; "60 one-shot writers of a held document are 60 waiters" in `dashboard.test.js`.

**What failed.** Counting only the members of each named attempt gave 1 for 60 when a group started between the two rounds of an inspection. Unnamed groups now count for the youngest named attempt of their document.

**Cost.** Inspection messages between nodes name every waiter of the listed locks, not five. A group whose attempt ends between the rounds can still be missing from that one inspection.
