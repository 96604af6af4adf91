# A trigger that passed its row in another way attached

`clients8-12`, found by a tester of the clients, and `stores8-9`, by a tester of its fix.

**Symptom.** A trigger with `total(NEW.*)` or `(NEW).total` attached, although a dry run's row has another type than that function takes.

**Cause.** The search knew only `total(NEW)`.

**Fix.** It knows these forms, a named argument and a row after a nested call, and it skips comments.

**Test.** `UserCodeTest.triggerThatPassesItsRowToAFunctionIsNotAttached`.
