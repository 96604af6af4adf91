# An index had the order of other labels than its enum's

A lead of a tester of the stores, and a second case from its test. [The sort keys](lookup-ordered-a-later-number-as-text.md) caused both.

**Symptom.** After the acceptance of a renamed label, lookups listed its rows last for as long as the inspection of the labels failed. They did so for good if the nodes restarted while a label was renamed, and it was then renamed back.

**Cause.** The acceptance rebuilt the index under the recorded labels, and `ComparedTypeRecorder` followed in a later catalog version. A new leader's recorder also took the labels of a table that was stopped, and a change that is undone needs no acceptance.

**Fix.** The acceptance of a table with such an index records the labels in its own catalog version, or gets RETRY. The recorder changes nothing for a table that awaits an acceptance.

**Tests.** `IndexSortTypeTest.noLookupHasTheOrderOfTheLabelsFromBeforeAnAcceptance` and `labelThatIsRenamedBackWithoutAnAcceptanceKeepsItsOrder`.

**Cost.** One more query in such an acceptance, which now builds the index once instead of twice. The recorder queries a stopped table with other labels each second.
