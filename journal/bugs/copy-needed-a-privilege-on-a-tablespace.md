# Dry runs needed a privilege on a tablespace that the attachment did not check

Found by a tester who reviewed release 0.6.0.

**Symptom.** The role could not create in the tablespace of an index. The table was attached, but no dry run could create its copy.

**Cause.** A copy's index is created in the tablespace of its original.

**Fix.** The attachment refuses the table, and names the grant.

**Tests.** `UserCodeTest.tableWhoseCopyTheRoleCannotCreateIsNotAttached`.
