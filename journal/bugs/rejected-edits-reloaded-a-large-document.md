# Rejected edits reloaded a large document under its lock

The remainder of [`recheck-locks-4`](rejected-members-timed-out-a-write-group.md), found by a tester of that fix. Fixed for the built-in store, and open for documents of megabytes in MongoDB.

**Symptom.** A document of 4 MB got 100 appends a second for 6 s, and a third of them were TYPE_MISMATCH. Most valid appends that failed got LOCK_TIMEOUT. No answer was wrong.
The table counts the commits among 400 valid appends, with nine nodes on four cores of a busy machine. Each figure is one round, and the series did not alternate.

| Store | Without the invalid appends | 0.3.0 | Before | After |
|---|---|---|---|---|
| Built-in | 400 | 227, 254 | 246, 179 | 400, 400, 400 |
| MongoDB | 400 | Not run | 18 | 275, 214, 199, 229 |
| MongoDB, 0.4 MB | Not run | Not run | 400 | 400 |

**Cause.** A valid append needs only the outline, but a rejection needs the body. Each rejected member loaded and parsed it twice under the exclusive lock:
in its group, which discarded the body after every rejection, and again when it ran alone. The validation before a put was not involved: with small puts instead of the valid appends, all 400 committed.

**Fix.** An edit that does not fit changes nothing, so a group keeps the body. A rejected attempt that has edited nothing passes its parsed body to the next waiter that needs
the same version (`BodyCache`).

**Open.** The first rejection after each commit still loads the body, and so does a group that follows another rejected group. With MongoDB a load of 4 MB took about 0.5 s.
Any edit other than an append has that cost: with valid `set`s instead of the invalid appends, 64 of 600 writes committed before the fix and 5 after it, which does not change their path.
Keeping a body across commits was not tried. A commit's version is known only after the next holder has started, and MongoDB may respell the appended values.

**Second attempt.** One `set` read the body from MongoDB four times: for the edit, the vote, the commit and the flush. A shard now keeps its last large body for 2 s, within `buffer_budget` (`DeferredWritesTest.editOfALargeDocumentReadsItOnceAndThenReleasesIt`).
One node on four cores of an overloaded machine got 600 writes to 4 MB in 6 s, a third of them `set`s. In two runs each, 3 and 1 committed before, and 315 and 305 after. With rejected appends in place of the `set`s, all 400 valid ones committed before and after.
Keeping the body through its flush gave 308 and 311, and was dropped. By reading, the rest is the conversion of the whole body for the vote and again for the commit.

**Third measurement.** With four cores for the cluster and `mongod` alone, all 600 of those writes committed in three rounds of three, in groups about 0.7 s apart. So did all valid ones beside rejected appends.
Beside eight busy loops, at most 199 did with `set`s. In a profile, the plans of the vote and the commit took about two thirds of the samples, and the flush and its read a fifth.
Reusing the vote's plan for the commit could save about a third, which would only move the limit, and was not tried.

**Tests.** `RejectedEditTest`, in which `rejectionsAroundACommittedAppendLoadTheBodyOnce` is expected to fail, and `DraftTest.editThatDoesNotFitChangesNothing`.

**Cost.** A shard may hold one body for 500 ms, which counts against `buffer_budget`.
