# One member's locked row timed out its write group

`recheck-locks-3`, found by a tester of the fixes.

**How it showed.** Ten appends waited for a document, with one write that also needed a locked row. The document was released 1.5 s before their deadline, and up to seven still failed.

**Causes.** A group that had timed out on its document [ran again](convoy-on-busy-keys-after-an-outage.md) with its whole deadline, on row shards too.
And when a group did dissolve, the member that awaited the row held the document, so those behind it timed out.

**Fix.** Row shards always get half of a group's remaining time. After a timeout on a row, each member locks its rows before the document.

**Option not taken.** Dissolving the group whenever a row shard has not answered: a slow queue refuses at once, before any row has voted, so the convoy would return.

**Test.** `WriteGroupTest.memberThatNeedsALockedRowFailsAloneAfterATimeoutOnTheDocument`.

**Cost.** Those members prepare in two rounds.
