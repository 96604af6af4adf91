# A step got INVALID although it had run

Entry: `core4-2`. Found by a tester of recorded histories. Fixed. Release 0.3.0 has it.

**Symptom.** A step waited across the addition of a column. Before its gateway handled the reply, another column took one of its names.
The only send got INVALID, and a later commit applied its write.

**Cause.** The gateway bound the step again, so its fingerprint differed. `InteractiveTransaction.repeatStep` then refused it without checking the schemas.

**Fix.** A repeat with another fingerprint first ends the transaction if its schemas have changed, as a matching one does. The step gets RETRY.

**Test.** `ColumnChangeIsolationTest.stepThatHasRunEndsItsTransactionIfItsLateReplyMeetsAReusedName`.

**Cost.** None. The next step would have ended such a transaction.
