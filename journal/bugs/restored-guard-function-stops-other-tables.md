# Restoring the guard function stops the other tables

Entry: `recheck9-snap-1`. Found by a tester of [that restoration](attachment-accepted-a-replaced-guard-function.md).

**Symptom.** Under 0.3.0 an operator edits the guard function, and attaches the table again. After the upgrade, the creation of another table stops the first until it is attached once more.

**Cause.** Every installation of a guard restores the function, whose version is part of each table's guard version.

**Why the restoration stays.** Twofold cannot tell a harmless edit from one that admits foreign writes, which gave wrong answers.
Restoring it only in attachments would make the moment less surprising. That was not tried, and no test shows this case.

**Later.** Such tables now [stop at the upgrade](../detach.md), where the changelog names the step, and no longer at a later schema change.
