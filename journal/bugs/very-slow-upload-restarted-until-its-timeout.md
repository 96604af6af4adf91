# A very slow upload restarted until its timeout

Found by a tester of the limits.

**Symptom.** An upload at 2.5 KB/s over TLS timed out. Without TLS too, the Java client's put of 25 KB at that rate was UNKNOWN after a minute.

**Cause.** A node sees whole HTTP/2 frames of 16 KiB, and reports progress only then. Below 3.3 KB/s a frame outlasts the 5 s of silence that the client tolerated at most, so each send was cancelled.

**Fix.** After a silence of 2.5 s or more, a request of at least 4 KiB tolerates twice that silence on its next connection.

**Test.** `SlowUploadTest.uploadWhoseFramesOutlastTheSilenceTimeoutArrives`.

**Cost.** While such a request is in flight, the other calls on its connection also leave a paused node later.
