# The audit log omitted foreign web pages and change tokens, and kept a URL's secret

Entry: `clients6-6` and `clients7-10`. Found by testers of the clients.

**Symptom.** A refused `Origin` and the issue of a change token had no line. A refused archive URL without a scheme was logged with its password.

**Cause.** `Routes` recorded only UNAUTHENTICATED, and `issueChangeToken` did not use `runAdminCall`. `startArchive` removed credentials only after `//`.

**Fix.** Both are recorded, as is every PERMISSION_DENIED that a transaction gets. An archive URL is logged only if it has no part that could be a credential, and with its retention.

**Tests.** `TokenIsolationTest.auditLogHasForeignOriginsAndChangeTokensButNoSecret`.

**Cost.** Two more lines for each change.
