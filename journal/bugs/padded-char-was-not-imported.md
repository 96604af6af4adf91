# PostgreSQL's COPY output of a `char(n)` column could not be imported

Entry: `transfer6-27`. Found by a tester of imports and restores.

**Symptom.** "A value of type char(4) cannot end with a space".

**Cause.** The parsers kept the padding.

**Fix.** `FieldParser.normalize` removes it for a column of that type.

**Tests.** `AttachedImportTest.copyOutputOmitsGeneratedColumnsAndPadsCharacters`.

**Cost.** None.
