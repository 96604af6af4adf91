# A long run of seeds exhausted the machine's memory

**Found by** a developer, when the kernel ended `bin/simulate` at 95 GiB after some 2,000 seeds. Nodes are not affected: each has one pool for its lifetime.

**Cause.** A simulated node's native slabs are freed when its pool is collected. With a default heap of 31 GiB, the old generation was not collected for thousands of seeds.

**Fix.** `SeedRunner` asks for a full collection after each 100 seeds.

**Test.** None, since it takes a large heap and minutes. With a heap of 10 GiB and 12 threads, the same seeds passed 19 GiB within 43 s before the fix, and peaked at 12 GiB in 100 s with it.
