# A lower log retention refused all writes

**Symptom.** A node that restarted with a `log_retention_size` of 256 KiB in place of 64 MiB refused all 600 writes of the next minute with `OVERLOADED`. With a `memtable_memory` of 0 it refused a fifth.

**Cause.** The active segment kept its earlier capacity, which exceeded four times the new retention. The log refuses work above that size, and ends a segment only once it is full.

**Fix.** A segment ends at twice the capacity that the present setting gives. `memtable_memory` has a minimum.

**Test.** `SettingChangeTest`.
