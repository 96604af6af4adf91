# Commands exited with 0 when their output could not be written

`reports-6`, found by a tester of earlier reports.

**Symptom.** `feed tail`, `snapshot read` and `transaction run` exited with 0 when redirected to `/dev/full`.

**Cause.** `PrintStream` discards write errors, and `feed tail` took any error for a closed pipe.

**Fix.** `StandardOutput` records the error, and `Main` prints it and exits with 1, for every command. `checkError` alone was not enough, since it cannot tell EPIPE, which stays silent, from ENOSPC.

**Test.** `MainTest.commandFailsIfItsOutputCannotBeWritten`.

**Cost.** Java exposes EPIPE only as a message. Under a locale that translates it, a closed pipe is reported as a failure.
