# A resend of committed work got INVALID

Entry: `core2-3`. Found by a tester of histories.

INVALID says that nothing changed, so a caller could apply the work again under a new id.

| Resend | Cause | Reply now |
|---|---|---|
| Over 24 MiB of writes, after the feed was enabled | The feed's limit was checked without the id | ID_CONFLICT with the outcome |
| A step more than 64 before the commit | The outcome kept 64 digests | COMMITTED for the last 1,000, and ID_CONFLICT with the outcome before them |
| A step whose column was renamed | It counted as a step after the commit | ID_CONFLICT with the outcome |

**Rejected.** COMMITTED for a request that cannot be compared could confirm operations that never ran.

**Test.** `UncomparableResendTest`.

**Cost.** The outcome of a long interactive transaction has up to 4 KB of digests instead of 256 bytes.
