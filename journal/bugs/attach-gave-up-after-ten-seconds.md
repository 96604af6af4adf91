# Attaching a large collection or table gave up after 10 s

Entry: `connectors-7`. Found by a tester of the connectors.

**Symptom.** `collection attach` on 3 million documents exited with "deadline exceeded", and never named the document that it refused. Each resend started another scan.

**Cause.** The client gave an attachment the timeout of a change that reads no data.

**Fix.** Attachments of both kinds have the timeout of a change of bounds: a minute for the first try, and 15 more minutes in all.

**Tests.** `SchemaChangeOptionsTest.tableAttachOutlastsTheDefaultTimeout` and `collectionAttachOutlastsTheDefaultTimeout`.

**Cost.** An attachment leaves a silent node after a minute instead of 2 s.
