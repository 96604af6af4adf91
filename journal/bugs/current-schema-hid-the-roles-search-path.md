# `currentSchema` hid the role's search path from dry runs

`imports7-3`, found by a tester of the fixes for values and imports. It is another case of `tables7-1`.

**Symptom.** With `currentSchema` in the URL, a default inserted into a table of the role's search path under an exception handler. The transaction committed without that row.

**Cause.** The driver sent the option as the session's `search_path`, so Twofold never saw the role's path.

**Fix.** Twofold applies the option itself. A dry run's path has the table's schema, then `currentSchema`, then the role's schemas.

**Test.** `UserCodeTest.currentSchemaOptionDoesNotHideTheRolesSearchPath`.

**Cost.** With the option, a session's first dry run makes one more lookup of schemas.
