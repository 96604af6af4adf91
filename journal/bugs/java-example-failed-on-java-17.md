# The Java example failed on Java 17 in a checkout

Entry 46 of the [earlier issues](../earlier-issues.md), found by a review of earlier reports.

**Symptom.** In `examples/java`, Maven on Java 17 exited with `Unrecognized option: --sun-misc-unsafe-memory-access=allow`.

**Cause.** Maven uses the nearest `.mvn/jvm.config` above its directory, and the project's is for JDK 25.

**Fix.** The example has an empty one. There is no cost.

**Test.** None is automated. `mvn -o -q validate` there on Java 17 exited with 1 before the fix, and with 0 after it.
