# An import through nodes of 0.6.0 failed without naming the cause

Entry: none; it was seen once. Found by a tester of the fixes for imports.

**Symptom.** The `import` of 0.7.0 into an attached table ended with "Method not found: AdvanceSequence".

**Cause.** The command moves a table's sequences past the imported values, with a call that 0.6.0 lacks. The client already tries every node, so by reading this happens only while no reachable node is upgraded.

**Fix.** The error says that the node may run an earlier release, and what to do. The import is still refused: without that call, the application would later draw an imported key and overwrite its row.

**Tests.** `UnaryCallerTest.callThatEveryNodeLacksNamesTheirRelease`.

**Cost.** None.
