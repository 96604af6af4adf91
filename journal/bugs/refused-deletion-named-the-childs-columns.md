# A refused deletion named the child's columns

**Name:** `reports6-9`. **Found by** a tester who followed up on reports.

**Symptom.** The refusal to delete a referenced depot called it `row (home=3)`, although its key is `code`.

**Cause.** The message used the column names of the referencing index.

**Fix.** It uses the parent's key columns.

**Test.** `ForeignKeyTest.finalStateOfEachTransactionIsChecked`.
