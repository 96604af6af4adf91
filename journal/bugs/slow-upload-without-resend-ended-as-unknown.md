# A slow upload without resends ended as UNKNOWN

Entry: `connectors4-1`, a remainder of [the slow uploads](upload-heartbeats-hide-a-slow-link.md). Found by a tester of the clients. Fixed.

**Symptom.** With `resend(false)` and an uplink of 25 KB/s, each put of 200 KB got UNKNOWN after 400 ms.

**Cause.** The node reports progress for each frame of 16 KiB. Only a call that had failed over was allowed more than 400 ms for one.

**Fix.** If calls cannot fail over, a connection with a request of more than one frame may be silent for 5 s.

**Test.** `UploadFailoverTest.uploadCompletesIfEveryLinkIsSlow`.

**What failed.** Extending the timeout only during a reported upload: the first report is already late.

**Cost.** With `resend(false)`, a silent node is noticed after 5 s instead of 0.4 s while it has such a request.
