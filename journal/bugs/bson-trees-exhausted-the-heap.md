# BSON trees of many small values exhausted the heap

Entry: `recheck-memory-3`. Found by a tester of the memory limits.

**Symptom.** With MongoDB and 384 MiB, a committed document of 380,000 nested objects could not be read. One put of 8 million zeros ended nodes instead of being TOO_LARGE.

**Cause.** Each conversion between JSON and BSON built a whole tree, and the size was checked afterwards. So did the checks of dates and of indexes.
The check for repeated names kept a string for each name.

**Fix.** A `BsonSource` passes a value in parts to a `BsonSink`. `FieldEncoder` stops writing at the size limit. Repeated names are found by sorting their offsets.

That first fix still built a tree for an object under a leading Extended JSON name such as `$scope`, for an object with such a name that an edit's path leads through, and for a record with a reserved name or with misplaced appends of release 0.2.0.
Now `ObjectBuffer` holds such an object encoded, with one limit for all buffers of a conversion, and `BinaryBsonSource` passes a view of it. `MisplacedAppendMerger` merges the appends into the stream.

**Tests.** `ConversionMemoryTest` converts each such document in a process with 128 MiB. `BsonMappingTest.recordOfNestedWrapperNamesKeepsItsBytesThroughText` checks 20,000 random ones.
On real processes with 384 MiB, a put of 350,000 nested objects under `$scope` ended the document node before the second fix, and was committed and read back after it.

**Cost.** The TOO_LARGE message names the limit but no longer the document's size as BSON. An object under nested `$scope` names is copied once for each level.
A record in which another program has stored both kinds of reserved name still has a map of its top-level fields.
