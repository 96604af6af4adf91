# The simulator's checkers excused too much after a clock fault

Found by a review of the tests' history. It hid `history6-2` and `transfer6-10`.

| Check | Excused | Now |
|---|---|---|
| EXPIRED for a timed id | Always | Only at the age of `outcome_retention`, or after most clocks were ahead for about that long. No request that is sent after it gets an outcome or UNDECIDED. |
| Omitted results, and a watermark in the future | After any clock fault, under a short retention | The same condition |
| An early deletion of a row | By any time, after an error of most clocks in either direction | Only for rows from before the end of an error ahead, by its duration and the 10 s that count as no jump. By its size only if a node started during it. |
| A late deletion of a document | After any clock fault | Never. A document that a fast clock may have dated is written again after the repair, and must then go on time. |
| Absent reads of a register that has a write with omitted results | Not checked | Checked against each known part of its lifetimes |

`ClockMonitor` computes the bounds. `HistoryCheckerTest.absentReadAfterAWriteWithExpiredResultsIsACycle` and `FreshIdCheckTest` show two of the checks failing.
