# A node started with an expired or foreign certificate

Entry: a lead without a script. Found by a tester of ordinary use, by reading.

**Symptom.** The node ran, although no peer or client could accept it.

**Cause.** Only a reload checked the authority and the period of validity.

**Fix.** A start makes the same check, and names the file.

**Tests.** `NodeCredentialsTest.refusesADamagedOrForeignCertificate`.

**Cost.** A node whose clock is outside its certificate's period does not start.
