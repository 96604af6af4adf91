# Renewing a certificate dropped its aliases

Entry: `user6-1`. Found by a tester in the role of a user.

**Symptom.** After the documented renewal, clients that used a load balancer's name could not connect.

**Cause.** `issue certificate` took only the node's host and that call's aliases.

**Fix.** It keeps the names of the present certificate, prints all names, and drops one only for `--remove-alias`.

**Tests.** `SecurityTest.renewedCertificateKeepsItsAliasesUntilTheyAreRemoved`.

**Cost.** A node's former host stays in its certificate until it is removed.
