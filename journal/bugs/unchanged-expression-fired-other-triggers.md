# An expression that kept its column's value fired other triggers

`clients9-2`, found by a tester of the clients.

**Symptom.** An update by `math.greatest(speed, 41)` that left `speed` as it was skipped the trigger `UPDATE OF speed`, and fired `UPDATE OF id`.

**Cause.** The dry run set only the columns that an expression had changed. If none was left, it set the first key column to itself.

**Fix.** It sets each column that an expression names. An update that names none sets the column that the fewest triggers list.

**Tests.** `UserCodeTest.updateFiresTheTriggersOfTheColumnsThatItNames`.

**Cost.** Such an update of a column with a check now takes a dry run. SQL has no update of no column, so one fires a column's trigger if every column has one.
