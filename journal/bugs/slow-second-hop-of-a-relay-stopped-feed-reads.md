# A slow second hop of a relay stopped feed reads

**Name:** `recheck-links-5`. **Found by** a tester of the fixes.

**Symptom.** With the leader cut from the reader's node and its uplink at 10 Mbit/s, each read of a feed entry of 8 MB got UNAVAILABLE after 3 s.

**Cause.** Timeouts and resends were extended only while the hop to the relay was saturated. That hop is idle until the relay has the whole reply.

**Fix.** Link reports list saturated links, and a relayed route is saturated if either hop is. Backup pages and all resend timers use the same query.

**Test.** `SaturatedLinkTest.feedReadOutlastsItsUsualTimeoutIfOnlyTheFarHopOfARelayIsSaturated`.
