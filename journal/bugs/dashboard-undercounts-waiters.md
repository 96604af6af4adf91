# The dashboard counts too few waiters

Entry: `dashboard-3`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** Of 60 one-shot puts that wait for a document, 6 are counted.

**Test.** `DashboardDataTest.everyWaiterForADocumentIsCounted`, expected to fail.
