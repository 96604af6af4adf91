# After a pause of all nodes, a shard refused transactions for 150 s

Entry: `commit6-2`. Found by a tester of the commit path.

**Symptom.** Three loaded nodes were stopped for 10 s. Afterwards up to a quarter of the check-ins of an idle cluster got OVERLOADED, while `/health` said 200.

**Cause.** The participant measured a request's arrival by the clock that its loop had cached before the pause. A request that was sent after the pause thus seemed to arrive 10 s early, and every later one seemed 10 s late.

**Fix.** `ParticipantServer` reads the clock for each request. A wrong minimum also [expires](suspended-node-had-its-requests-refused.md).

**Tests.** `TransitDelaysTest.arrivalTimeThatWasReadTooEarlyIsForgottenWithinSeconds` covers the expiry. `StaleClockTest` covers the fresh reading.

**Cost.** One reading of the monotonic clock for each Execute.
