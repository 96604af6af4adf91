package io.twofold.transaction;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Joins the members' replies of one loop iteration into one {@link Votes} for each coordinator. */
final class VoteCollector {
  /** A message takes no further member once it has this size, and no member that is larger. */
  private static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("votes_message_bytes", 8 << 10, 24);

  private static final int INITIAL_MESSAGE_BYTES = 256;

  private final class OpenVotes implements Message {
    final int nodeId;
    final int coordinatorShard;
    final long term;
    final ByteWriter members = new ByteWriter(INITIAL_MESSAGE_BYTES);
    long lastSequence;
    long lastLockToken;

    OpenVotes(Branch first) {
      this.nodeId = first.coordinatorNodeId;
      this.coordinatorShard = first.coordinatorShard();
      this.term = first.term();
    }

    void send() {
      ShardId coordinator = ShardId.of(Role.COORDINATOR, coordinatorShard);
      loop.send(nodeId, Endpoint.COORDINATOR.getAddress(coordinator), this);
    }

    /** The stamp and the position cover every member, since neither ever falls (R39). */
    @Override
    public void encode(ByteWriter writer) {
      Votes.encodeHeader(
              coordinatorShard,
              term,
              shardCode,
              stamp.getValue(),
              dependencies.getTerm(shardCode),
              dependencies.getIndex(shardCode),
              writer)
          .writeRaw(members);
    }
  }

  private final EventLoop loop;
  private final int shardCode;
  private final ParticipantStamp stamp;
  private final Dependencies dependencies;
  private final Executor sendExecutor;
  private final int maxMessageBytes;
  private @Nullable OpenVotes[] lastByCoordinator = {};
  private List<OpenVotes> messages = new ArrayList<>();

  /** At the end of an iteration, {@code sendExecutor} gets the task that sends its messages. */
  VoteCollector(EventLoop loop, ShardId shard, ParticipantStamp stamp, Executor sendExecutor) {
    this.loop = loop;
    this.shardCode = shard.code();
    this.stamp = stamp;
    this.dependencies = stamp.getHostDependencies();
    this.sendExecutor = sendExecutor;
    this.maxMessageBytes = loop.getLimit(MAX_MESSAGE_BYTES);
  }

  /** Adds the reply to a member, or returns false if that needs a message of its own. */
  boolean tryAddReply(Branch branch, ByteSlice voteToken) {
    ReplyContent content = branch.content;
    if ((content != null && (content.rejection != null || content.deferredBytes > 0))
        || voteToken.length() + branch.getResultBytes() > maxMessageBytes) {
      return false;
    }
    OpenVotes votes = getOrOpenMessage(branch);
    Votes.encodeMember(
        branch.sequence() - votes.lastSequence,
        branch.lockToken - votes.lastLockToken,
        branch.needsConfirmation,
        voteToken,
        content == null || content.results == null ? List.of() : content.results,
        votes.members);
    votes.lastSequence = branch.sequence();
    votes.lastLockToken = branch.lockToken;
    return true;
  }

  private OpenVotes getOrOpenMessage(Branch branch) {
    int coordinator = branch.coordinatorShard();
    if (coordinator >= lastByCoordinator.length) {
      lastByCoordinator = Arrays.copyOf(lastByCoordinator, coordinator + 1);
    }
    OpenVotes votes = lastByCoordinator[coordinator];
    if (votes == null
        || votes.nodeId != branch.coordinatorNodeId
        || votes.term != branch.term()
        || votes.members.size() >= maxMessageBytes) {
      if (messages.isEmpty()) {
        loop.runAtIterationEnd(this::closeMessages);
      }
      votes = new OpenVotes(branch);
      messages.add(votes);
      lastByCoordinator[coordinator] = votes;
    }
    return votes;
  }

  private void closeMessages() {
    List<OpenVotes> closed = messages;
    messages = new ArrayList<>();
    Arrays.fill(lastByCoordinator, null);
    sendExecutor.execute(() -> closed.forEach(OpenVotes::send));
  }
}
