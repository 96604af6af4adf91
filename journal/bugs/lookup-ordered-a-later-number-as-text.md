# A lookup ordered a later number as text

`manual8-1` and the remainders of [`transfer6-18`](types-held-as-text-were-ordered-as-text.md) and [`clients8-10`](numeric-lookup-was-out-of-order.md). Found by testers of the manual, of transfers and of the clients.

**Symptom.** With an index of `customer` and a `numeric(20,2)`, the lookup of one customer listed 10.00 before 9.00. Equal numbers were ordered by their spelling before the row's key.

**Cause.** An entry held the column's text.

**Fix.** R117. From cluster version 7 an entry holds a sort key for a `numeric`, `oid`, `interval`, `inet` or `cidr`, which equal values share. The index's definition names the sort types, so no later change of a column can alter the encoding under one id.
Each catalog change, the finalization and a restore give an index a new id if its sort types are outdated, and the shards build it again. A sort key does not count toward the 1,024 bytes of a row's indexed values, so every row that had an entry keeps one.
An enum's sort key is the position of its label. The catalog records the labels at an attachment, after each acceptance, which any change of labels needs, and within a second of the finalization. An enum in the first column has none, since no lookup by a key depends on its order.
Fingerprints still have the key as it was spelled.

**What failed.** Refusing these lookups broke valid programs (`values7-3`). Sorting on the shard would need no new format, but reads all of the key's entries for each page; it was not built.

**Tests.** `IndexSortTypeTest`, which takes the server's order as its reference, and `TextHeldEqualityTest.lookupOrdersALaterNumberByItsValue`.

**Cost.** The finalization and an import's publication rebuild such indexes in place: meanwhile their lookups and uniqueness checks get RETRY, and their earlier cursors become INVALID. An entry has a number twice. Until the finalization the order is that of 0.6.0.

**Limits.** [Arrays and ranges followed](lookup-ordered-a-later-array-as-text.md). Other types are still ordered by their text, and so is an enum with over 4 KiB of labels, or in the copy of a backup from before cluster version 7.
