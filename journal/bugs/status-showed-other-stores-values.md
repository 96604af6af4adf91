# The status showed a scoped token the keys and values of other collections

Entry: `clients6-15`. Found by a tester of the clients.

**Symptom.** A database's `problem` quoted a duplicate social security number. The same text was in the RETRY replies for other stores.

**Cause.** `Session` filtered neither the status nor the refusals of one-shot transactions.

**Fix.** For a scope, `StatusFilter` replaces all free text of the status, a location and the archive's status. RETRY and UNKNOWN lose their messages, except a one-shot's timeout on its own lock. Each omitted message gets a salted reference, so that the Java client's retry budget still tells keys apart.

**Tests.** `ScopeTest`.

**Cost.** A scoped client sees only the code of a refusal.
