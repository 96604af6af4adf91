# A lookup of a `numeric` returned its rows out of order

Entry: `clients8-10`. Found by a tester of the clients.

**Symptom.** With an index on (`amount`, `day`) and the spellings 9, 9.0 and 9.00, a reversed lookup of 9 gave the days 3, 1, 5.

**Cause.** The fix of [equal numbers](equal-numbers-differed-as-text.md) reads all spellings as one range, which is ordered by the spelling first.

**Fix.** From cluster version 7 an entry holds a [sort key](lookup-ordered-a-later-number-as-text.md) without the spelling. Before that, such a lookup is INVALID unless the `numeric` is the index's last column, where equal values are ordered by spelling and then by key.

**Tests.** `TextHeldEqualityTest.lookupFindsEachSpellingOfANumber` and `IndexSortTypeTest.lookupOfANumberBeforeAnotherColumnIsRefusedUnderTheEarlierVersion`.

**Cost.** Until the upgrade is finalized, a lookup by a `numeric` without a scale, or one that 0.6.0 attached, needs an index that ends with it.
