# A failing default hid the changed ones

**Name:** `tables10-2`. **Found by** a tester of attached tables. A gap in [the marks of changed defaults](changed-constant-default-is-ignored.md).

**Symptom.** After `SET DEFAULT 100` on a `numeric(4,2)`, every other changed default of the table kept its former value, and the poll failed once a second.

**Cause.** The inspection evaluates each literal, and one SQL error failed it for the whole table.

**Fix.** Outside a transaction, a data exception concerns only its column, which is marked as computed. A write that omits that column aborts in its dry run.

**Test.** `ChangedDefaultTest.overflowingDefaultHidesNoOtherChangedDefault`.

**Cost.** None.
