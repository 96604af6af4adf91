# Another program's open transaction delayed the acceptance of other collections

`clients9-6`, found by a tester of clients and stores. It is the remainder of `stores8-7`, and no release had it.

**Symptom.** While another program's transaction held a document of one stopped collection, a collection that was stopped and accepted later answered RETRY, for up to a minute.

**Cause.** `WriteTimeQueue` had one order for all collections, and a task that failed stayed first.

**Fix.** A failed task holds back only the later tasks of its collection.

**Test.** `DeferredWritesTest.openTransactionOfAnotherProgramDoesNotBlockALaterAcceptanceOfAnotherCollection`.

**Cost.** One thread still runs all tasks, so each blocked collection delays the others by up to `timeoutMS`.
