# A `traceparent` of a later version was ignored

A lead of a reviewer of the code.

**Symptom.** A sampled request whose `traceparent` had a version above `00` got no span. The W3C specification has a receiver parse such a value.

**Cause.** The pattern required version `00`.

**Fix.** Any version but `ff` is accepted, with further fields, and is passed on as version `00`.

**Test.** `TraceParentsTest`.
