# A restored unique index aborted every write

Entry: `stores8-1`. Found by a tester of the fixes for stores.

**Symptom.** A unique index on `timetz` worked on the attached table. After a restore it aborted every insert, without notice.

**Cause.** Only PostgreSQL gives equal values of such a type one text. The restored column has no PostgreSQL to parse it, so the index refused rather than admit a duplicate.

**Fix.** The index admits a value that has PostgreSQL's printed form, as the restored ones do. `CanonicalOutputs` recognizes that for `timetz`, `tsvector`, ranges and multiranges of integers and times, and arrays of these, of timestamps and of `bytea`.
The first fix only made `restore`, `export` and `import` name the index, as they still do.

**Tests.** `TextHeldEqualityTest`: `restoredUniqueIndexAdmitsValuesAsPostgresPrintsThem`, and `canonicalOutputAgreesWithPostgres` with the server as its reference. `AttachedImportTest.copyNamesAUniqueIndexThatItCannotCheck`.

**Cost.** Another spelling, such as `10:00+01`, aborts, as it does for a restored `time`.
