# The import of a managed collection's `mongoexport` kept `_twofold`

Entry: a lead on imports. Found by a tester's reading of the code, and then shown by its test.

**Symptom.** The field became a member of each document, and reserved names stayed escaped.

**Cause.** `MongoExportParser` did not know the stored form.

**Fix.** It reverses that form for a document with the field, and skips a record that marks a deletion.

**Tests.** `DatabaseExportImportTest.mongoexportOfAManagedCollectionLoadsItsDocumentsAsWritten`.

**Cost.** None.
