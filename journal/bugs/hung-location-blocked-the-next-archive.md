# A hung file system blocked the next archive

`archive6-7`, found by a tester of the archive.

**Symptom.** After writes to one location had blocked, an archive at a healthy one stayed `starting`.

**Cause.** All locations shared each replica's job, the threads, the permits for bases and the memory for segments.

**Fix.** A job at another location replaces the running one and its reservation. A location with unfinished tasks keeps its threads to itself, and has its own permits.

**Tests.** `HungArchiveLocationTest`.

**Cost.** Each hung location keeps up to 19 threads of a node, and the segments that they hold, outside the memory plan.
