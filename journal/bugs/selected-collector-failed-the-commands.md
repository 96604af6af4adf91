# The commands failed if the environment selected a garbage collector

Entry: `reports5-11`. Found by a tester of users' reports.

**Symptom.** With `-XX:+UseG1GC` in `TWOFOLD_JAVA_OPTIONS`, `twofold --version` exited with "Multiple garbage collectors selected".

**Cause.** The launcher disabled only the collectors of the variables that the JVM reads before its command line.

**Fix.** It disables its own collector if `TWOFOLD_JAVA_OPTIONS` or `_JAVA_OPTIONS` selects one.

**Tests.** `bin/test-release` tries all four variables.

**Cost.** None.
