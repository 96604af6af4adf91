# Learners were promoted below their floors, and a restart stopped the shard

Found by the simulator: seed 730005721 at `afd53a87`. The rule is that of 0.6.0.

**Symptom.** A shard grew from one replica to three, and all nodes restarted just after the promotion. The new replicas reported "the shard is lost", and the intact one never won an election.

**Cause.** A learner counts as caught up with what the leader had a few ticks ago. Its floor, which its probe has set, can be later. So two replicas that still counted as empty became a majority, which is how a lost shard looks (R21).

**Fix.** An empty replica reports the applied index 0, so no leader counts it as caught up. That needs no new message, and works under a leader of 0.6.0.

**Test.** `MembershipTest.groupThatGrowsFromOneVoterSurvivesAPowerLossBeforeItsLearnersHaveRecovered`. The seed passes with the fix.

**Cost.** A promotion awaits the few entries up to the floor.
