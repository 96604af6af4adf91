# Clearing an array grew the stored record without bound

Entry: `transactions-5`. Found by a tester of transactions.

**Symptom.** A document of 200 KB got 15 appends of 1 MB, and then `set /outbox []`. Each cycle was slower, and in the 26th two document nodes ended with `OutOfMemoryError`.

**Cause.** A body record is a log of edits, rewritten once `patchCost` passes half the body's size. An append costs nothing, since its bytes are live.
Nothing charged them when a later `set` or `unset` removed them.

**Fix.** `PatchResult.encodeEdits` adds to the cost the uncharged bytes that exceed the new body's size. The format is unchanged, and a record that has
already grown is rewritten once new removals reach half its body.

**Test.** `BodyRewriteTest.clearedArrayElementsLeaveTheRecord`.

**Cost.** A document that shrinks is rewritten sooner, at most once for each half of its size that is removed.
