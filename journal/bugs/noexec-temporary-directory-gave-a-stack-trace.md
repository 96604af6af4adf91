# A node did not say why it cannot start with a `noexec` temporary directory

Entry: `reports5-10`. Found by a tester of users' reports.

**Symptom.** The node exited with the stack trace of an `UnsatisfiedLinkError`.

**Cause.** The native libraries of RocksDB and of Netty's TLS are extracted to the temporary directory, and mapped from there.

**Fix.** The error names the directory, `noexec` and `-Djava.io.tmpdir`.

**Tests.** `bin/test-release` starts a node on such a mount, if it may mount.

**Rejected.** A first fix covered only RocksDB, and the test's node, which has TLS, failed earlier. The data directory is no better place: hardened hosts mount that `noexec` too.

**Cost.** None.
