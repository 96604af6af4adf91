# A null element became text

A lead of a tester of the reports.

**Symptom.** With `array_nulls = off` on the database, an update of any column turned a null element of the row's array into the string `NULL`.

**Cause.** Sessions inherited the setting, and a flush parses the array's text.

**Fix.** Every session sets it.

**Test.** `RejectedFlushTest.nullElementSurvivesADatabaseThatReadsItAsText`.
