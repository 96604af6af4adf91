# A failing computation on a document could halt a node

Found by a review of the requests that halt a node.

**Symptom.** None was seen for documents. An unexpected exception in a filter, an index key, an expression or the conversion to BSON would have ended the node, and the resend its successor.

**Cause.** These ran on the event loop or a worker without a catch.

**Fix.** `DocumentAccess.compute`, the edit of a draft and `PatchPlanner` catch it, log it, and reject the request with `TYPE_MISMATCH`. A simulated run fails instead.

**Tests.** `ExtremeValuesTest` in `document-participant` and in `mongodb`, which send seeded extreme values through checks, expressions, index keys and conversions. They found no failure.

**Cost.** None measured.
