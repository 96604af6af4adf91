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
import java.util.List;

/** Sends the members' replies of one loop iteration as one {@link Votes} for each coordinator. */
final class VoteCollector {
  /** A message takes no further member once it has this size, and no member that is larger. */
  private static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("votes_message_bytes", 8 << 10, 24);

  /** The unsent replies to one coordinator shard. */
  private final class OpenVotes implements Message {
    final int coordinatorShard;
    final ByteWriter members = new ByteWriter();
    int nodeId;
    long term;
    long lastSequence;
    long lastLockToken;

    OpenVotes(int coordinatorShard) {
      this.coordinatorShard = coordinatorShard;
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
  private final int maxMessageBytes;
  private final List<OpenVotes> votesByCoordinator = new ArrayList<>();
  private final Runnable flusher = this::sendAll;
  private boolean isFlushScheduled;

  VoteCollector(EventLoop loop, ShardId shard, ParticipantStamp stamp) {
    this.loop = loop;
    this.shardCode = shard.code();
    this.stamp = stamp;
    this.dependencies = stamp.getHostDependencies();
    this.maxMessageBytes = loop.getLimit(MAX_MESSAGE_BYTES);
  }

  /** Adds the reply to a member, or returns false if that needs a message of its own. */
  boolean tryAddReply(Branch branch, ByteSlice voteToken) {
    ReplyContent content = branch.content;
    if ((content != null && (content.rejection != null || content.deferredBytes > 0))
        || voteToken.length() + branch.getResultBytes() > maxMessageBytes) {
      return false;
    }
    while (branch.coordinatorShard() >= votesByCoordinator.size()) {
      votesByCoordinator.add(new OpenVotes(votesByCoordinator.size()));
    }
    OpenVotes votes = votesByCoordinator.get(branch.coordinatorShard());
    if (votes.nodeId != branch.coordinatorNodeId
        || votes.term != branch.term()
        || votes.members.size() >= maxMessageBytes) {
      sendIfAny(votes);
      votes.nodeId = branch.coordinatorNodeId;
      votes.term = branch.term();
    }
    Votes.encodeMember(
        branch.sequence() - votes.lastSequence,
        branch.lockToken - votes.lastLockToken,
        branch.needsConfirmation,
        voteToken,
        content == null || content.results == null ? List.of() : content.results,
        votes.members);
    votes.lastSequence = branch.sequence();
    votes.lastLockToken = branch.lockToken;
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.runAtIterationEnd(flusher);
    }
    return true;
  }

  private void sendAll() {
    isFlushScheduled = false;
    votesByCoordinator.forEach(this::sendIfAny);
  }

  private void sendIfAny(OpenVotes votes) {
    if (votes.members.size() > 0) {
      ShardId coordinator = ShardId.of(Role.COORDINATOR, votes.coordinatorShard);
      loop.send(votes.nodeId, Endpoint.COORDINATOR.getAddress(coordinator), votes);
      votes.members.truncate(0);
      votes.lastSequence = 0;
      votes.lastLockToken = 0;
    }
  }
}
