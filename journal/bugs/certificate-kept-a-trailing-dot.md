# A certificate kept the trailing dot of its host

Entry: a lead without a script. Found by a tester of ordinary use.

**Symptom.** The command line rejected the certificate of a host such as `db1.example.com.`.

**Cause.** Clients drop that dot before they compare, and the certificate's name had it.

**Fix.** The name is issued without the dot.

**Tests.** `SecurityTest.certificateOmitsTheTrailingDotOfAHost`. It checks the name, and makes no handshake.

**Cost.** None. Such a certificate must be issued again.
