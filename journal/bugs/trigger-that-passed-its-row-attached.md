# A trigger that passed its row in another way attached

A lead of a tester of imports.

**Symptom.** A trigger with `total(NEW.*)` or `(NEW).total` attached, although a dry run's row has another type than that function takes.

**Cause.** The search knew only `total(NEW)`.

**Fix.** It knows these forms, and a row after a nested call.

**Test.** `UserCodeTest.triggerThatPassesItsRowToAFunctionIsNotAttached`.
