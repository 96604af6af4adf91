# A change that never had a connection was in doubt

A lead of a tester of the fixes, after `tools9-2`.

**Symptom.** A schema change got UNKNOWN, "the request may have applied", although each of its tries had timed out or been cancelled while it connected.

**Cause.** Only a refused connection or an unknown host counted as not sent.

**Fix.** A try is in doubt only once gRPC has given it a stream on a connection. Otherwise the change gets RETRY.

**Test.** `UnaryCallerTest.changeThatNeverHadAConnectionIsNotInDoubt`.

**Cost.** None.
