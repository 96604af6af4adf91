# Types that are held as text were ordered as text

**Name:** `transfer6-18`. **Found by** a tester of transfers.

**Symptom.** On an attached `numeric(20,2)` column, 9.00 passed a check with the minimum 50.00, and a filter and an index range omitted 100.00.

**Cause.** Such a column is a `string` in Twofold, and only the PostgreSQL module knew that its text stands for another type.

**Fix.** Bounds of checks, filters and lookups on such a column are INVALID, as are a reversed or keyless lookup that it would order, and ordering or `+` in an expression. Only PostgreSQL knows the order of enums, intervals and the other types, and index entries hold the text. `decimal(column)` compares a number by value.

**What failed.** The first fix also refused a forward lookup by equality on earlier columns, such as the orders of one customer in an index of customer and state (`values7-3`). That is served, and [ordered by value](lookup-ordered-a-later-number-as-text.md) for the types whose order Twofold knows.

**Test.** `TextHeldTypeTest`.

**Cost.** Those requests are refused.
