# The size of compilation units

## Problem

The profile of a warm node is flat, so earlier work tuned that state. But the runs that miss their targets by most are not warm. Threads' `schedstat` on 32 cores shows the optimizing compiler (C2) there:

| Run of 12 s after its warm-up | Cores of C2 | Result |
|---|--:|---|
| `checkin`, 40,000/s | 0.7 to 1.0 | A second's p99 falls from 17 to 10 ms as the compilers finish |
| `checkin`, 200,000/s, five replicas | 7.3 | 157,000/s committed |
| `overload`, 600,000/s offered | 3.3 and 5.0 | Commits fall from over 350,000/s to under 180,000/s in the second second |

`-XX:+PrintCompilation2` in `CheckinCost` shows why. Of 3,500 compilations, those of 30 methods take about half of the time. Each of them holds a whole step of a transaction in 20 to 45 KB of code,
takes 1 to 2 s on a busy core, and is repeated up to four times. C2 omits every branch that was never taken, and the first use of one discards the whole unit. An overload takes many such branches at once
(lock waits, credits, duplicates), when no core is free to compile.

## Options

One process with nine nodes, on four shared cores, one run each. Its CPU time for each check-in varied by more between runs than between options, so the table has the compiler's own counts.

| Option | Bytecode compiled by C2, MB | Its machine code, MB | Seconds |
|---|--:|--:|--:|
| Default | 2.20 | 8.8 | 104 |
| No unrolling, vectorization, unswitching or peeling of loops | 2.22 | 8.6 | 92 |
| `MaxInlineLevel=9` | 2.09 | 8.6 | 118 |
| No inlining of `LeaderStore`, `Outbox.add`, varints and hashes | 2.20 | 8.6 | 113 |
| Thresholds of C2 four to ten times as high | 1.59 | 6.2 | 84 |
| **`InlineSmallCode=1000`**: a callee that is already compiled to more is called | 1.91 | 7.5 | 93 |

The higher thresholds looked best, but at 40,000/s on 32 cores they left more profiled code running: p50 7.6 ms on 9.8 cores, against 5.9 and 6.4 ms on 9.0 and 9.3.
Far less inlining (`MaxInlineLevel=6`, `InlineSmallCode=700`, `FreqInlineSize=100`) cut C2 from 1.5 to 0.5 cores at 350,000/s, but raised the appliers from 1.7 to 2.6. Both of those runs had over 35 core-seconds of steal.
