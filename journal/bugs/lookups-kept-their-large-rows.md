# Lookups kept their large rows

**Name:** a lead of `transactions6`. **Found by** a tester of transactions, and confirmed by a tester of the clients.

**Symptom.** An interactive transaction that paged through an index of 500 rows of 1 MB got OVERLOADED after 100, while a plain scan finished.

**Cause.** A get unloads a large row that it has read, and a lookup did not.

**Fix.** A lookup unloads them once its page is complete, and keeps their locks.

**Test.** `LockedRowMemoryTest.lookupUnloadsItsLargeRows`.
