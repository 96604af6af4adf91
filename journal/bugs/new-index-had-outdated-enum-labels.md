# A new index had an enum's outdated labels

A lead of a tester of the clients and connectors, and the remainder of [the same fault in an acceptance](index-had-the-order-of-other-enum-labels.md).

**Symptom.** A label was renamed and its table accepted while the labels could not be read. An index that was added then listed that label's rows last, until an inspection succeeded.

**Cause.** The addition trusted the recorded labels. If the catalog had none, it read them, but ignored a failure.

**Fix.** The addition of an index with an enum after its first column always reads the labels, and fails if that does.

**Test.** `IndexSortTypeTest.indexIsNotAddedWhileItsLabelsCannotBeRead`.

**Cost.** One inspection for such an addition. It gets RETRY while PostgreSQL is down, or while changed labels await an acceptance.
