package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteWriter;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Terms beyond the bits that lock tokens and delivery numbers keep of them, as in data of release
 * 0.4.0.
 */
final class LargeTermTest extends ScriptedCluster {
  private static final int TERM_NOTICE_KIND = 4;

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void transactionsApplyOnceWhileTermsCrossEachOverflow(StoreKind kind) {
    startCluster(kind);
    long expectedCount = 0;
    for (int exponent : List.of(19, 20, 23, 24)) {
      for (int offset : List.of(-16, -1)) {
        for (ShardId shard : List.of(first.shard(), COORDINATOR)) {
          String handle = beginWith(createId(), first.increment(), second.increment());

          raiseTerm(shard, (1L << exponent) + offset);

          // Only a participant on the coordinator's leader keeps its locks through the election.
          boolean keepsLocks = !shard.equals(COORDINATOR) && !shard.equals(getHostShard(shard));
          boolean isCommitted = call(createCommit(handle)).isCommitted();
          assertThat(isCommitted && !keepsLocks).isFalse();
          commit(first.increment(), second.increment());
          expectedCount += isCommitted ? 2 : 1;
          assertThat(readCounts(first, second)).containsExactly(expectedCount, expectedCount);
          waitUntilNothingIsPrepared();
        }
      }
    }
  }

  /**
   * Tells the leader of {@code shard} that a follower is in {@code term}, and awaits the election.
   */
  private void raiseTerm(ShardId shard, long term) {
    Interceptor replies =
        network.record(matchEndpoint(Endpoint.RAFT, shard).and(matchReceiver(getLeader(shard))));
    waitUntilCaptured(replies);
    Envelope reply = replies.messages().getFirst();
    byte[] payload = reply.payload();
    // A message ends with a count, and with the id and incarnation of each voter.
    int trailerLength = 1 + replicationFactor * (1 + Long.BYTES);
    byte[] incarnations =
        Arrays.copyOfRange(payload, payload.length - trailerLength, payload.length);
    byte[] notice =
        new ByteWriter()
            .writeByte(TERM_NOTICE_KIND)
            .writeVarint(term)
            .writeRaw(incarnations)
            .toByteArray();
    network.deliver(
        new Envelope(reply.senderNodeId(), reply.receiverNodeId(), reply.address(), notice));
    world.runFor(1_000);
    cluster.waitUntilSettled();
  }
}
