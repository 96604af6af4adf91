# An explicit `sslmode=verify-full` ignored the JDK's trust store

`recheck-postgres-3`, found by a tester of the PostgreSQL fixes.

**How it showed.** A URL that worked without options failed with `sslmode=verify-full`, because `~/.postgresql/root.crt` did not exist.

**Cause.** Only the [implied mode](databases-were-reached-without-verified-tls.md) selected the JDK's trust store.

**Fix.** The effective mode `verify-full` selects it. `verify-ca` does not, since any certificate of a public authority would pass.

**Test.** `PostgresUrlTest.onlyFullVerificationDefaultsToTheJdkTrustStore`.

**Cost.** None.
