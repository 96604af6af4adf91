# An earlier export of a generated `inet` was refused

`operator8-6`, found by a tester of the tools.

**Symptom.** An export of 0.6.0 had `10.0.0.2/32`, a new attachment generated `10.0.0.2`, and the import stopped. It also warned that each `inet` or `xml` column would lose its type.

**Cause.** Both comparisons took the two forms of the type for different ones.

**Fix.** They ignore the full netmask and the type's qualifier.

**Test.** `AttachedImportTest.generatedAddressOfAnEarlierExportIsImported`.
