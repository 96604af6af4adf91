# A stopped collection prevented the replay of all others

`stores7-5`, found by a tester of the replay of documents.

**Symptom.** A state from 5 s after one collection's stop was refused, although the shard had every later change.

**Cause.** Each fence during a stop became the oldest one that a replay could start from.

**Fix.** Only a change of the stopped or resuming collections raises that bound. Nothing is flushed to a collection while it is stopped.

**Tests.** `DeferredWritesTest.olderStateFromTheStopOfOneCollectionIsRepairedForTheOthers`.

**Cost.** A new leader takes a running stop for a new one, and raises the bound once.
