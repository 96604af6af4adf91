# A unique index with another equality was adopted

`clients7-4`, found by a tester of the clients and connectors.

**Symptom.** Under a unique index with `bpchar_ops` on a `varchar`, a value with a trailing space committed as a duplicate, and the detachment failed.

**Cause.** Only operator classes of users were refused, and Twofold compares bytes.

**Fix.** A class for another type than the column's is refused too, also on a column of the key in an index that stays unique.

**Tests.** `RejectedFlushTest.uniqueIndexThatIgnoresTrailingSpacesIsNotAttached`.
