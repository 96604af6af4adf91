# The dashboard is red after an abandon

Entry: `dashboard-4`. Found by a tester of the dashboard. Open, with no attempt at a fix.

**Symptom.** One abandoned transaction turns a quiet cluster red for 30 s.

**Cause.** Its reply counts as a RETRY.

**Test.** `ReplyAccountingTest.abandonedTransactionIsNotCountedAsAFailure`, expected to fail.
