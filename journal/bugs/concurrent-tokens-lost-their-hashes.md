# Concurrent `issue token` commands lost each other's tokens

`tools2-5`, found by a tester of the operator's commands.

**Symptom.** A command exited with 0 and wrote its token, but `token-hashes` lacked the hash.

**Cause.** Each command read and replaced the file without a lock.

**Fix.** `CredentialDirectory.issueToken` locks `token-hashes.lock` from the check of the name to the last write, and waits up to a minute for that lock. No other credential file is rewritten from its own contents.

**Test.** `CredentialDirectoryTest`.
