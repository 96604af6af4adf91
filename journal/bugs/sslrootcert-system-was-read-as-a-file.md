# libpq's `sslrootcert=system` was read as a file name

Entry: `reports5-13`. Found by a tester of users' reports.

**Symptom.** The node could not connect: "Could not open SSL root certificate file system".

**Cause.** `PostgresUrl` passed the value to pgJDBC.

**Fix.** It selects the JDK's authorities and `verify-full`.

**Tests.** Two cases of `PostgresUrlTest.onlyFullVerificationDefaultsToTheJdkTrustStore`.

**Cost.** With that value, a client certificate must come from the JDK's key store.
