# `--dir` called a running cluster stopped

Entry: a lead without a script. Found by a tester of ordinary use.

**Symptom.** `status --dir` on a directory of `init` said "the cluster is stopped", and advised `local start`.

**Cause.** `--dir` looks only for processes of `twofold local`.

**Fix.** For a cluster with TLS it names `--connect` and its options.

**Tests.** `SecurityTest.directoryOfASecuredClusterGetsNoAdviceToStartALocalOne`.

**Cost.** None.
