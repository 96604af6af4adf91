# A missing function or setting in a trigger or default got RETRY for ever

`review6-3`, found by a tester who reviewed release 0.6.0.

**Symptom.** A trigger passed `NEW` to a function of its table's row type, or a default read a setting of the application. The table was attached, and every insert got RETRY.

**Cause.** The copy has its own row type, and errors of class 42 counted as failures of the server.

**Fix.** Such an error aborts unless it has a position in Twofold's own statement. The attachment refuses a trigger that names a function of the table's row type.

**Tests.** `UserCodeTest`: `missingObjectOfTheUsersCodeIsAVerdict`, `triggerThatPassesItsRowToAFunctionIsNotAttached`.
