# The dashboard's abort command failed with IPv6

Entry: `tools4-1`. Found by a tester of the operator's tools. Fixed.

**Symptom.** The page printed `--connect ::1:22001`, which the command refuses.

**Cause.** It joined host and port without brackets.

**Fix.** An IPv6 host gets brackets, in quotes for the shell.

**Test.** "the abort command has brackets around an IPv6 host" in `dashboard.test.js`.

**Cost.** None.
