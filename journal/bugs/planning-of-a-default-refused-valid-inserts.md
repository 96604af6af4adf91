# The planning of a default refused valid inserts

**Name:** `tables9-1`. **Found by** a tester of the fixes for PostgreSQL. No release has it.

**Symptom.** An insert aborted if a default called a function of a schema without USAGE, or one with an ambiguous overload.

**Cause.** To see an error that is caught at planning, the dry run parses the default's printed text. That needs USAGE and a unique name, which the stored default does not.

**Fix.** Those errors end only the planning, at a savepoint.

**Test.** `UserCodeTest.defaultWhoseTextIsAmbiguousIsComputed`.

**Cost.** Two more round trips for a dry run with such a default. If its text cannot be parsed, an error that an `IMMUTABLE` function catches at planning goes unobserved, as in 0.6.0. Planning the stored default by `EXPLAIN` was not tried.
