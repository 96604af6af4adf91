# A default with excess spaces was refused

**Name:** a lead of `clients10`. **Found by** a tester of the clients and connectors.

**Symptom.** A table with `varchar(3) DEFAULT 'ab   '` could not be attached.

**Cause.** The attachment reads a literal without the column's length, since a cast would truncate it. An assignment drops an excess of spaces.

**Fix.** The attachment drops that excess too.

**Test.** `ChangedDefaultTest.defaultLosesTheSpacesThatExceedItsLength`.

**Cost.** None.
