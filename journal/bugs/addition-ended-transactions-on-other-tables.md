# Adding a column ended transactions on other tables

`feed-5`, found by a tester of the feed.

**How it showed.** While columns were added to one table, interactive transactions that used only another got LOCK_LOST, "dropped or altered".

**Cause.** A coordinator whose node had an older catalog than a step, or than its own fence, could not tell what had changed, and refused the transaction.

**Fix.** `InteractiveTransaction` waits for the catalog before a step starts and before it ends. If the step's timeout passes first, it gets RETRY with UNAVAILABLE.

**Test.** `CatalogPropagationTest.openTransactionSurvivesAnAdditionThatReachesItsLeaderLate`, with delays below and above the 250 ms after which a fence rises without the catalog.

**Cost.** Such a step waits until the catalog arrives.
