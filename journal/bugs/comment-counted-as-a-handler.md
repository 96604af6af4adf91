# A comment counted as a handler

A lead of a tester of the clients. Also in 0.6.0.

**Symptom.** An attachment refused a trigger whose function had the comment `-- raise an exception when ...`.

**Cause.** The search for `EXCEPTION WHEN` included comments.

**Fix.** It omits line comments. A handler that this misses is [observed in the dry run](handler-hid-a-failed-write.md).

**Tests.** `UserCodeTest.commentIsNoHandler`.
