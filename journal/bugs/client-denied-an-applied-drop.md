# The Java client reported INVALID for a drop that it had applied

Entry: `clients6-18`. Found by a tester of the clients.

**Symptom.** The reply to a drop was lost, and the token was revoked before the resend. The caller got UNAUTHENTICATED, although the table was gone.

**Cause.** After a send in doubt, `UnaryCaller` turned only RETRY and unknown names into UNKNOWN.

**Fix.** It does the same for UNAUTHENTICATED, PERMISSION_DENIED and HISTORY_CHANGED, which a node answers before it looks at the change token.

**Tests.** `ChangeCallTest.resendThatIsRefusedBeforeItsTokenIsCheckedDoesNotDenyAnEarlierSend`.

**Cost.** None.
