# A long decimal parameter became a string

**Name:** `clients6-16`. **Found by** a tester of the clients.

**Symptom.** With `BigDecimal` parameters of over 100 characters, `1563.94 <= 312.79` was true, and their sum joined two texts.

**Cause.** `ColumnType.parseValue` signalled failure by returning a string, for a column to refuse. A parameter has no column.

**Fix.** It returns null, and an invalid `decimal_value`, `date_value` or `uuid_value` is INVALID. Decimal text may have 1,024 characters, so that the limit of 100 significant digits applies to the value. Feed entries are read as before, since a string column of 0.6.0 took such text.

**Test.** `TypedTextTest`.

**Cost.** A parameter with over 100 significant digits is INVALID; rounding it could change a comparison.
