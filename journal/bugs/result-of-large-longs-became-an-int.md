# The small result of a large `long` became an `int`

The remainder of [a lead about the types of results](results-took-the-wrong-number-type.md), from a tester of the fixes for values and imports.

**Symptom.** With MongoDB, `document.end - document.start` on two times in milliseconds replaced a `long` with an `int`. So did `document.v - 5000000000` on the `long` 5000000005.

**Cause.** A `long` past 32 bits is read back as a plain integer, so no operand had a wrapper.

**Fix.** Such a result keeps the wrapper `$numberLong` if the value that it replaces has it.

**Left.** The second case cannot be fixed. A put of the plain 5000000005 stores the same bytes as one of its wrapper, and three released rules then conflict:
a program that writes plain integers reads plain integers; what is read back has the stored type when it is written again; and a plain 5 is an `int`. The store cannot tell the two programs apart, so the result has one of three forms for both, and each breaks a rule:

| Stored as | Read back as | Breaks |
|---|---|---|
| `long` | `{"$numberLong":"5"}` | A program that writes only plain integers can no longer parse its document. |
| `long` | `5` | A `put` of what was read, a backup and an export make it an `int` all the same. |
| `int`, as now | `5` | The field changes its BSON type. |

The value is right, and only its BSON type changes. Attached collections are no exception, since drivers such as Python's choose the type by the size too.

**No bug.** The same rules make the `decimal` 12.50 plus 0.21 read as [12.710](decimal-sum-became-a-double.md): a plain 12.71 is a `double`. That spelling keeps the value, the type and plain JSON.

**Tests.** `RuleWriteTest.resultOfLargeLongsKeepsTheWrapperThatItReplaces`. `MongoAttachmentTest.largeLongThatAnExpressionMakesSmallStaysALong` is expected to fail.

**Cost.** One more lookup in the parsed document for each numeric result.
