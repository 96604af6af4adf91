# A filter omitted a wrapped number in the built-in store

A lead of a tester of earlier reports.

**Symptom.** The filter `77` omitted `{"$numberLong": "77"}`, which a lookup of 77 returned, and which the same filter returned with MongoDB.

**Cause.** Indexes, expressions and MongoDB's mapping read wrappers as scalars, but the built-in store's comparison did not.

**Fix.** If two texts differ, `WrapperEquality` gives their wrapped numbers, dates and object ids one spelling, and compares again. That serves checks, filters and `==` on containers.

**Test.** `RuleWriteTest.checkAndFilterCompareWrappersByValue`.

**Cost.** A failed comparison scans both texts once more, and copies one that has a wrapper.
