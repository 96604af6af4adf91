# A restore turned values without a valid wrapper into objects

The remainder of `mongodb-5`, found by a tester of MongoDB.

**Symptom.** An earlier release had attached a binary of subtype 7, a UUID of another length than 16 bytes, or a regular expression with an option that is no letter. After a backup and a restore, each was an ordinary object.
So was a decimal with a coefficient of 35 digits.

**Cause.** Such a value's text was a malformed wrapper, which is stored as an object.

**Fix.** `BsonToJson` escapes the second letter of the wrapper's name, as in `"$b\u0069nary"`, and `JsonToBson` gives that spelling the wrapper's type. The plain spelling is still an object, as the released docs say.
The decimal is read as zero, which is its value in BSON.

**Tests.** In `MongoStoreContract`: `restoreKeepsAValueWithoutAValidWrapper`, `restoreKeepsTheTypeOfADecimalWhoseCoefficientIsOutOfRange` and `writeOfACompressedColumnIsRejectedBeforeTheVote`.
On real processes, a restore changed the first three values, attached by 0.3.0, before the fix and none after it.

**Cost.** MongoDB validates the content of subtype 7, and the vote cannot. So a write or an import of it in the new spelling gives `TYPE_MISMATCH`, where it used to store an object.
A restore stores it unchecked: if the new server rejects what the old one held, that collection stops.

**Left.** [Backups of earlier releases](objects-in-the-form-of-a-wrapper-changed-type.md) lack the escape.
