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
With `InlineSmallCode=1000`, a limit of four traps for each method left the number of discarded units the same (411 against 407). `InlineSmallCode=500` gave 6.9 MB of code and no less time.

## Results

32 cores, runs of 12 s, each pair in one sandbox. The warm-up was 20 s at 40,000/s, 25 s for `overload`, and otherwise 30 s, which is shorter than the default. Every audit passed.

| Workload | Option | Committed/s | p50; p99, ms | Cores | Of C2 | Steal, core-seconds |
|---|---|--:|--:|--:|--:|--:|
| 350,000/s | Default | All | 25; 63 | 24.1 | 1.0 | 1.5 |
| | 1000 | All | 23; 48 | 23.2 | 0.6 | 0.3 |
| 350,000/s on a busier host, two pairs | Default | 97%; 98% | 52; 799 and 37; 446 | 24.1, 23.3 | | 12.3, 14.0 |
| | 1000 | All | 70; 516 and 26; 60 | 23.7, 23.3 | | 25.2, 1.8 |
| `overload` on that host | Default | 360,000 | | 26.4 | | 1.0 |
| | 1000 | 333,000 | | 26.3 | | 4.7 |
| Five replicas, 200,000/s | Default | All | 24; 55 | 22.9 | 1.4 | 0.1 |
| | 1000 | All | 19; 36 | 22.1 | 0.7 | 0.1 |
| The same on a slower host, with a larger generator heap | Default | 157,000 | 578; 3,670 | 27.9 | 7.3 | 12.3 |
| | 1000 | All | 33; 130 | 25.0 | 1.4 | 0.3 |
| `overload` on the slower host, with that heap | Default | 186,000 | | 25.6 | 5.0 | 24.1 |
| | 1000 | 252,000 | | 25.9 | 1.9 | 5.9 |
| 40,000/s | Default | All | 6.8; 14.0 | 9.4 | 0.9 | 0.1 |
| | 1000 | All | 7.2; 14.7 | 9.4 | 0.7 | 0.1 |

The option had the lower p99 in all five pairs of `checkin` near saturation, but also less steal in three of them. **It shows no gain under overload:** each pair went to the run with less steal.
The loops' own CPU time is 1 to 2% higher with it, so a run of many minutes may gain nothing. None was measured.

## What did not help under overload

Single runs on the slower host, where the default committed 242,000/s with 11 core-seconds of steal.

| Variant | Result |
|---|---|
| A young generation three times as large in the generator | Its pauses fell from 1.9 s to 0.4 s in 12 s, but 186,000/s were committed, with 24 core-seconds of steal. Not kept. |
| Credits for a queue of 30 ms, not 100, beside that and the option | p50 145 ms against 336, and 227,000/s against 252,000, with 32 core-seconds of steal against 6. Inconclusive, and not kept. |

## Open

- An overload still lowers the commits from over 420,000/s to about 280,000/s for five or six seconds, probably while discarded units are compiled again.
- On another host, 0.3.0 committed 355,000/s under overload and 0.5.0 347,000/s, but at 350,000/s they took 20.5 and 23.1 cores (19 and 11 core-seconds of steal). Classes that 0.3.0 lacks hold only 3.5% of the samples.
- With fewer than eight cores, the first marking cycle shrinks a local node's heap, in one run from 700 MB to 70. It then collected every 1.5 s, and paused 10 to 30 ms for marking every 5 s.
