# `verify` timed out on a long feed

Entry: `verify --duration 180 --rate 100000 --seed 138542521`. Found by a tester of release 0.3.0.

**Symptom.** The command failed with "the healed cluster did not finish the open transactions", although none was open.

**Cause.** The check was wrong, not the cluster. Its 120 s also covered three replays of the whole feed, which at that rate holds over ten million check-ins.

**Fix.** A second in which a replay applies a transaction in order does not count. Open transactions, final reads and a feed that stands still or repeats itself
share the same 120 s as before.

**Tests.** `FeedCheckerTest.replayMayTakeLongerThanTheFinishTimeout` and `feedThatDoesNotAnswerExhaustsTheFinishTimeout`. The command failed once before the fix.
After it, one run found no violation in 13,743,091 check-ins under 28 faults, and took 371 s on a busy machine.

**Cost.** None.
