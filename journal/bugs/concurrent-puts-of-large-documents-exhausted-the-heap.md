# Concurrent puts of large documents exhausted the heap

Entry: `recheck-memory-4`. Found by a tester of the memory limits.

**Symptom.** Twelve clients put documents of 16 MB, with MongoDB. Coordinator and document nodes with 384 MiB ended with `OutOfMemoryError`.

**Cause.** A request was charged once and copied about ten times while it was decoded and bound, two requests at a time. A document node planned two patches
at a time, with about nine copies each, and copied the patches that waited. Committed patches stayed in memory without a charge until their flush.

**Fix.**

| Stage | Now |
|---|---|
| Decoding | `LargeRequests` runs requests of a 24th of the heap together, or one alone. Binding starts once the JSON is unreachable. |
| Binding | Large meanings are hashed without a copy, to the same fingerprint. Each buffer is freed before the next is allocated. |
| Planning a patch | Waits, still encoded, for the node's `BodyWindows`. A validation ends with its attempt. |
| Unflushed patches, inherited intents | Count toward `buffer_budget` without being refused, so they keep new large transactions out. |
| `ByteWriter` | Grows by a quarter above 4 MiB. |

**What failed.** With the windows and the charge for patches alone, a document node still ended, during a change of leader. Its heap held 30 MiB of intents and
118 MiB on stacks and other roots. Inherited intents are now charged, and a plan neither decodes its edits twice nor passes a string without escapes through the JSON parser's buffers.

**Tests.** `SmallHeapTest.requestOfTheLargestDocumentsIsBound`, `DeferredWritesTest.largePatchesArePlannedOneAtATimeAndOnlyWhileNeeded` and `committedPatchIsChargedUntilItIsFlushed`.
`WorkBuilderTest` checks the fingerprints.

**Cost.** A node plans one patch above 4 MiB at a time. A large put can be OVERLOADED until earlier ones are flushed.
