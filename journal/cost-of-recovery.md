# What the recovery rules cost the check-in

`bin/twofold bench checkin --rate 250000 --duration 15` ran on a virtual machine with 32 AMD EPYC cores, three times for each commit of a pair, alternating.
Each pair had a machine of its own, so only its two rows compare. Every audit passed, without an election. Every run held its rate, except the third of the last pair.

| Change | Commit | p50, ms | p99, ms | Cores | Network bytes for each commit | Steal, core-seconds |
|---|---|---|---|---|---|---|
| Before R36 and R37 | `3fadfe40` | 22.8, 18.3, 17.2 | 54.3, 35.8, 36.9 | 19.8, 18.8, 19.2 | 1397, 1412, 1417 | 23.4, 2.1, 2.1 |
| After | `e2b13ae3` | 18.0, 15.9, 16.8 | 38.9, 31.9, 32.3 | 18.3, 18.6, 18.8 | 1425, 1436, 1430 | 8.5, 2.2, 0.4 |
| Before R39 | `b1a7530e` | 27.5, 14.0, 13.2 | 85.5, 24.3, 22.4 | 19.1, 15.7, 16.0 | 1390, 1449, 1461 | 55.7, 0.1, 0.1 |
| After | `9cd4a9a9` | 14.9, 15.0, 14.5 | 31.7, 30.2, 26.2 | 16.7, 17.1, 15.7 | 1479, 1472, 1484 | 0.8, 0.6, 0.1 |
| Release 0.4.0 | `3ad95588` | 24.2, 13.5, 12.9 | 71.7, 24.2, 23.2 | 18.9, 16.1, 15.6 | 1393, 1442, 1440 | 43.6, 0.1, 0.1 |
| Both, and the memory plan | `9bfbf64d` | 14.5, 13.4, 14.5 | 25.9, 29.2, 25.2 | 17.2, 17.2, 15.9 | 1477, 1487, 1476 | 0.6, 0.1, 0.1 |
| Release 0.4.0 | `3ad95588` | 14.8, 13.5, 128 | 54.5, 22.9, 1745 | 19.2, 15.2, 17.9 | 1426, 1437, 1373 | 2.0, 0.1, 104 |
| Also deadlines, the leadership policy and the unreleased [credits](credits.md) | `3c16959a` with those credits | 14.3, 13.9, 181 | 24.1, 25.5, 770 | 15.8, 16.8, 15.5 | 1500, 1498, 1372 | 0.2, 0.2, 186 |

R37 adds about 20 network bytes to a check-in, and no time that these runs can show.

R39 adds about 20 network bytes and 10 log bytes. Among the runs with little steal, its p50 is about 1 ms longer and its p99 2 to 9 ms. Those are two runs against three,
and the cause was not looked for.

In the third runs of the last pair the host withheld a fifth to two fifths of the cores. There 7% of the check-ins failed on 0.4.0, and 24% on the later commit, which had more steal.
