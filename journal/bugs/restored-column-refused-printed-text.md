# A restored column refused text that PostgreSQL prints

Entry: `stores8-2`. Found by a tester of the fixes for stores.

**Symptom.** After a restore, writes of `10.0.0.1` to an `inet` column that 0.6.0 had attached aborted, and so did arrays of two dimensions and `infinity` in a `date[]`.

**Cause.** A restored column admits only text that Twofold can compare, which the fix of [equal numbers](equal-numbers-differed-as-text.md) had defined too narrowly.

**Fix.** Such an `inet` gets its netmask, as PostgreSQL gave it. Nested arrays, infinite dates and all embedded IPv4 addresses are recognized.

**Tests.** `TextHeldEqualityTest.keysAgreeWithPostgres` and `copyOfAnEarlierInetColumnAddsTheNetmask`.

**Cost.** None. An array with explicit bounds, or a date before the year 1, is still refused.
