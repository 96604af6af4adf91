# A node loaded a certificate that was not its own, or not its key's

Entries: `leads-7` (its second and third case) and `clients-11`. Found by a tester of leads and a tester of the clients.

**Symptom.** After a mistaken renewal, a node replaced its working certificate with another node's, or with one beside the old key. Every new client
connection failed, and `status` gave no cause. A `token-hashes` file that its group could write was accepted too, so a member of the group could add an admin token.

**Cause.** A reload checked only the issuer and the dates. `SecretFiles` allowed the group everything, because containers mount secrets for a group.

**Fix.** `NodeFileValidator` compares the subject with the node's name, and verifies a signature of the key with the certificate, at the start and at each reload.
The group may read a secret, which is all that a mount needs, but not write it.

**Tests.** `NodeCredentialsTest.refusesAnotherNodesCertificate`, `refusesACertificateWithAnotherKey` and `groupMayReadASecretButNotWriteIt`.

**Cost.** A deployment with group-writable secrets, or with one certificate for several nodes, must correct that before the upgrade.
