# Zero bytes counted twice in an index

**Name:** `transactions6-7`. **Found by** a tester of transactions.

**Symptom.** An indexed value of 511 zero bytes aborted with `TOO_LARGE`, at half the documented limit.

**Cause.** The limit measured the key's encoding, which escapes each zero byte.

**Fix.** It measures the content. Such entries are written only from cluster version 7, since an earlier leader would not delete them.

**Test.** `SparseIndexValueTest`.
