# The planning of a default refused valid inserts

**Name:** `tables9-1`. **Found by** a tester of the fixes for PostgreSQL. No release has it.

**Symptom.** An insert aborted if a default called a function of a schema without USAGE, or one with an ambiguous overload.

**Cause.** To see an error that is caught at planning, the dry run parsed the default's printed text. That needs USAGE and a unique name, which the stored default does not.

**Fix.** The dry run plans the stored defaults, by an `EXPLAIN` of `UPDATE ... SET column = DEFAULT` on its copy. A temporary function runs that within the observed `COPY`.

**What failed.** The first fix ignored the errors of the text. An error that an `IMMUTABLE` function caught at planning then went unobserved, and the handler's value committed. So it did with over 100 such defaults, which exceeded the limit of a function's arguments.

**Tests.** In `UserCodeTest`: `defaultWhoseTextIsAmbiguousIsComputed` and `errorThatIsCaughtWhileAStoredDefaultIsPlannedIsNotDiscarded`.

**Cost.** Creating the copy of a table with a computed default takes one more round trip, or two if that calls a function of the user. A pooler's server session keeps the temporary function.
