# An `inet` address was read with `/32`

`review6-5`, found by a tester who reviewed release 0.6.0.

**Symptom.** A client wrote `10.0.0.1`, which PostgreSQL prints so. A get returned `10.0.0.1/32`, and a filter with the written text found nothing.

**Cause.** Reads cast each such column to text. For `inet` that is not the type's output function.

**Fix.** An attachment at cluster version 7 marks these columns by the qualified name of their type, and they are read through the output function.

**What failed.** The first fix marked `xml` too, [whose output is lossy](flush-changed-an-xml-value.md).

**Tests.** `OrdinaryTypesTest`: `eachWriteIsRejectedOrReadsTheSameAfterItsFlush`, which had expected `/32`, and `addressThatVersion6AttachedKeepsItsNetmask`.

**Remaining limit.** A table that was attached earlier keeps the old text, which its index entries and unflushed rows hold, until it is detached and attached.
