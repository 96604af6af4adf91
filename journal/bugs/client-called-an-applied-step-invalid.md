# The Java client threw INVALID for a step that it had applied

Entry: `clients7-8`. Found by a tester of the clients.

**Symptom.** A step added 25 cents and read more rows than fit a reply. The body caught INVALID, repeated the step with fewer rows and committed, which charged 50.

**Cause.** The node runs such a step and omits its results. `Transaction.execute` reported that as INVALID, which promises that nothing has changed, and left the transaction open.

**Fix.** The client abandons the attempt before it throws, and keeps that reply as the transaction's last. A further step throws it again; in a first version that was an `IllegalStateException`, which the script's body did not expect.

**Tests.** `TransactionRunnerTest.stepThatRanWithoutItsResultsCannotCommit`.

**Cost.** A body can no longer commit after such a step. The id stays open, so it can run again with smaller steps.
