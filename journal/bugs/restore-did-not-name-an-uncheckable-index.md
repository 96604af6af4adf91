# A restore did not name a unique index that it cannot check

Entry: `stores8-1`. Found by a tester of the fixes for stores.

**Symptom.** A unique index on `timetz` worked on the attached table. After a restore it aborted every insert, without notice.

**Cause.** Only PostgreSQL gives equal values of such a type one text. The restored column has no PostgreSQL to parse it, so the index refuses rather than admit a duplicate.

**Fix.** `restore`, `export` and `import` name that index before they write. To keep it, import into an attached table of that type.

**Tests.** `AttachedImportTest.copyNamesAUniqueIndexThatItCannotCheck`.

**Cost.** The restored index still has to be dropped.
