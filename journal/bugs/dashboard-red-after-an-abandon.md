# The dashboard is red after an abandon

Entry: `dashboard-4`. Found by a tester of the dashboard. Fixed.

**Symptom.** One abandoned transaction turns a quiet cluster red for 30 s.

**Cause.** Its reply is RETRY with ROLLED_BACK, because the id stays open, and was counted as such.

**Fix.** The counter records it as ABORTED with ROLLED_BACK, like a rollback, which also keeps it out of alerts on RETRY. The reply is unchanged.

**Test.** `ReplyAccountingTest.abandonedTransactionIsNotCountedAsAFailure`; "an abandon leaves the header of a quiet cluster green" in `dashboard.test.js`.

**Cost.** `twofold_replies_total` no longer tells an abandon from a rollback.
