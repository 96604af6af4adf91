# Repeating a published import added a dropped constraint again

Entry: `transfer6-5`. Found by a tester of transfers.

**Symptom.** The command printed `imported 0`, and a unique index that the operator had dropped was back.

**Cause.** Every run added the absent indexes, since it could not tell them from those that an interrupted run had not reached.

**Fix.** The indexes [precede the publication](import-published-before-its-constraints.md), so a repetition adds none. It names the absent ones, which covers an import that 0.6.0 left without them.

**Tests.** `ImportIndexesTest.repeatedImportAddsNoDroppedIndex`.

**Cost.** Before finalization plain indexes still follow the publication. If the command is killed between the two, its repetition names them, and the operator adds them.
