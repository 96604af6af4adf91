# An index path with numeric names copied each of its ancestors

A lead of a tester of overload.

**Symptom.** Under 16 indexes of 16 paths with 98 numeric names each, one put of 200 KB took 1.25 s of its event loop.

**Cause.** To learn whether a numeric name selects in an array, `DocumentIndex` copied the text of the enclosing value.

**Fix.** It asks for the type of that node. Likewise, `IndexDirectory.isDropped` no longer walks all collections for an index of a live one.

**Test.** `JsonAllocationTest.indexPathWithNumericNamesCopiesNoAncestor`. The second change has none, since only its time differs.

**Cost.** None.
