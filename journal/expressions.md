# Expressions: our own parser for a subset of CEL

A business rule on a row needed an interactive transaction, which holds the lock through a round trip to the client. An expression runs at the participant instead.

## CEL's Java library

Tried `dev.cel:cel` 0.15.0 with `amount_cents + (reading_count < 1000 ? price : 20)`, in one run on four shared cores.

| Aspect | Result |
|---|---|
| Evaluation, warm | 277 ns |
| Parsing | 11 µs warm; 80 ms the first time |
| `0.1 + 0.2` | 0.30000000000000004 |
| The literal `1234567890123456.78` | 1.2345678901234568E15, already in the parsed tree |
| Dependencies | 18 jars, 8 MB |

It is fast enough, but not exact, and its parser alone loses a literal's cents too. So `transaction.expression` has its own parser and evaluator. 

## What failed

The first version kept a step's received results after collecting them. A step succeeds a second time when it confirms its reads again after a cut, and then has no work to collect by: 14 of 40 seeds halted a node.
