# An attachment that refused a table did not await the standbys

**Name:** `clients10-1`. **Found by** a tester of the clients and connectors. It is a gap in [the wait for standbys](attachment-ignored-lagging-standbys.md).

**Symptom.** `table attach --all --alter` replied "2 of 3 tables are attached". A standby that lagged by 2 s was promoted without the last of them, and all row shards stopped.

**Cause.** A group of one table with DDL relied on the wait at the end of the command, which a refusal skipped.

**Fix.** The command waits before it reports its refusals, unless it has attached nothing.

**Test.** `AlterationsTest.attachmentThatRefusesAnotherTableAwaitsTheStandbys`.

**Cost.** While a standby lags by over 3 s, the command gets UNKNOWN in place of its refusals.
