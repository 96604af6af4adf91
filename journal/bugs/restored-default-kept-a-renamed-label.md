# A restored default kept a renamed label

**Name:** `clients10-2`. **Found by** a tester of the clients and connectors. No release has it.

**Symptom.** An enum's label was renamed and its table accepted. `table describe` still showed the old label as the default, and a restored cluster wrote it.

**Cause.** The catalog records the literal default of a column that is held as text, for copies that have no PostgreSQL to compute it. An acceptance updated the labels, but not that default.

**Fix.** Each `table attach` reads the recorded defaults again, with the labels. One that is dropped, or is no literal any more, leaves the catalog.

**Test.** `TextHeldEqualityTest.restoredColumnsHaveTheDefaultsOfTheLatestAttachment`.

**Cost.** One inspection for each table with such a default, at each `table attach` and on a new leader of the metadata shard. `SET DEFAULT` stops no table, so a backup has the new default only after one of those, or once [the later poll](changed-constant-default-is-ignored.md) has found it.
