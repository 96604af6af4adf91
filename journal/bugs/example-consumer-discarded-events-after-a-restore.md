# After a restore, the Java example's consumer dead-lettered every check-in

Entry: `clients6-14`. Found by a tester of the clients.

**Symptom.** Every check-in after the restore got DEAD_LETTER, with the log line "null is INVALID".

**Cause.** The example took every INVALID for a fault of the event. The client also left the id out of a refusal that it made without a send.

**Fix.** HISTORY_CHANGED, UNAUTHENTICATED and PERMISSION_DENIED have the event redelivered, and stop the consumer. The refusal has the call's id.

**Tests.** `ExampleConsumerTest.refusalOfTheClientDiscardsNoEvent` compiles and runs the example.

**Cost.** None.
