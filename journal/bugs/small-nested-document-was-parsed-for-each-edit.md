# A small nested document was parsed again for each edit

`connectors7-1`. **Found by** a tester of connectors. No release has it.

**Symptom.** After 10,000 appends that alternated between two arrays at depth 50, every get of that 20 KB document got RETRY after 5 s. At depth 20 a get took over a second,
and delayed other documents. A transaction of 10,000 `set` operations was as slow.

**Cause.** To [bound their memory](deep-paths-expanded-documents-without-bound.md), a `JsonTree` turned its nodes back into text whenever they outweighed it.
The nodes of one deep path outweigh a small document, so that happened for every edit.

**Fix.** A replay keeps up to 256 KiB of nodes whatever the text's size. An attempt can retain thousands of drafts, so a `Draft` keeps no more of those than the size of its edits and read paths.

**Test.** `JsonAllocationTest.repeatedEditsOfDeepPathsDoNotParseASmallDocumentEachTime`. On real nodes, the gets took 0.03 to 0.05 s at depth 20, and 0.12 to 0.18 s at depth 50.

**Cost.** Up to 256 KiB for each running replay.
