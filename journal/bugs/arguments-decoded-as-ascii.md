# Without a UTF-8 locale, a committed id resolved as ABORTED

`reports-1`, found by a tester of earlier reports.

**Symptom.** With `LANG` unset, `transaction resolve köln-1` resolved another id, and `--default Köln` stored two U+FFFD.

**Cause.** The JVM decodes arguments by the locale, and replaces invalid bytes silently.

**Fix.** `bin/twofold` selects `C.UTF-8` in place of an ASCII locale, and `Main` refuses an argument that still has U+FFFD.

**Test.** `MainTest.argumentWithUndecodableBytesIsAUsageError`.

**Cost.** An id that really contains U+FFFD must be sent over HTTP or gRPC.
