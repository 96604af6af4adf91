# A column with a hyphen was read as a subtraction

**Name:** `reports6-11`. **Found by** a tester who followed up on reports.

**Symptom.** With the columns `net`, `total` and `net-total`, the expression `net-total` committed their difference. No expression could read the third.

**Cause.** Column names allow a hyphen, and identifiers had no quoting.

**Fix.** A name in backticks is a variable, from cluster version 7, since an earlier shard would halt on it. A subtraction without spaces that spells a column or parameter is INVALID.

**Test.** `QuotedNameTest`, `FingerprintTest.quotedNameNeedsItsClusterVersion`.
