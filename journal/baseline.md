# The baseline

The baseline is commit `d9b2296`, tagged `baseline`: the first version that ran the check-in end to end.

Both versions ran `bin/twofold bench checkin --rate 100000 --warm-up 28` once, the baseline first, on one virtual machine with 32 AMD EPYC
cores (CPU family 25). Both passed their audits.

| Commit | Seconds | p99 of single seconds | Overall |
|---|--:|--:|---|
| `d9b2296` | 20 | 8,978 to 10,027 ms | Saturated: latency is at the 10 s failure limit throughout |
| `363d24d` | 300 | 19 to 227 ms | 100,018/s at p99 55 ms, with no failure |

The baseline's standard output did not parse as JSON, so its committed rate and CPU time were not recorded. It was also the first run on a
new machine, whose memory is slow at first use, and the host was busier: 1.6 virtual cores were waiting on average, against 0.2.
Its highest sustained rate was not measured, nor were three alternating runs. [Speed](speed.md) lists the changes in between.

An early version, `09e3463`, did alternate with it three times, at 120,000/s offered for 8 s after 12 s of warm-up, with
`batch_interval_us=500`. The baseline committed 34,885, 98,825 and 103,699 a second at a p99 of 4.7 to 10 s, and that version 74,067,
120,089 and 111,667 at 0.5 to 9.3 s. All audits passed. The first run of each had a contended host.

Commit `8d58ef4` later ran three times against the baseline at 200,000/s offered; [the figures](../docs/reference/performance.md) are in the manual. The baseline's
highest rate within the latency limit is still not measured, so those ratios compare a saturated system with one that keeps up.
