# The settings of a trigger changed other columns

`clients9-1`, found by a tester of the clients. Also in 0.6.0.

**Symptom.** A trigger ran `SET LOCAL timezone`. Each write of its row moved a `timestamp` column by the zone's offset. `extra_float_digits` rounded a `float8[]`, and `intervalstyle` made later updates abort.

**Cause.** The setting outlasted the write, and the dry run then read the row under it.

**Fix.** The write's statement ends by restoring the settings that affect a row's text, and the role and search path. If one had changed, the row is also tried as a flush writes it.
A default runs before later columns are converted, so beside one with a user's code, times and types that are held as text are given as literals.

**Tests.** `UserCodeTest`: `settingsOfATriggerChangeNoOtherColumn`, `settingsOfADefaultChangeNoOtherColumn`.

**Cost.** Those literals appear in PostgreSQL's log if the statement fails. Values that were already moved stay.
