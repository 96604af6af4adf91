package io.twofold.coordinator.admission;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.PartCursor;
import io.twofold.coordinator.ParticipantLinks;
import io.twofold.coordinator.Work;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.ShardRouter.Availability;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Holds the {@link CongestionWindow} of each participant, and exchanges their probes.
 *
 * <p>A probe is a Confirm for an attempt that does not exist, which a participant of any release
 * refuses at once. Its attempt sequence is the unsigned send sequence, which is below every one
 * that {@code TransactionTable} issues.
 */
public final class CongestionControl {
  private final ParticipantLinks links;
  private final int shardIndex;
  private final long term;
  private final CongestionWindow[] windowsByShardCode;
  private final CoordinatorReply[] refusalsByShardCode;
  private boolean isAnyCongested;
  private long lastTickMs;

  public CongestionControl(ParticipantLinks links, int shardIndex, long term) {
    this.links = links;
    this.shardIndex = shardIndex;
    this.term = term;
    this.lastTickMs = links.nowMs();
    this.windowsByShardCode = new CongestionWindow[links.getShardCodeCount()];
    Arrays.setAll(
        windowsByShardCode,
        shardCode -> new CongestionWindow(sendSequence -> sendProbe(shardCode, sendSequence)));
    this.refusalsByShardCode = new CoordinatorReply[windowsByShardCode.length];
    for (ShardId participant : links.getParticipants()) {
      refusalsByShardCode[participant.code()] =
          CoordinatorReply.ofError(
              Status.RETRY,
              ErrorCode.OVERLOADED,
              "requests time out in the message queue of shard " + participant);
    }
  }

  public CongestionWindow getWindow(int shardCode) {
    return windowsByShardCode[shardCode];
  }

  /** Returns a refusal if the window of a participant of {@code work} is full, or else null. */
  public @Nullable CoordinatorReply findRefusal(Work work) {
    if (isAnyCongested) {
      for (PartCursor part = new PartCursor(work); part.advance(); ) {
        if (!getWindow(part.shardCode()).tryAdmit(links.nowMs())) {
          return refusalsByShardCode[part.shardCode()];
        }
      }
    }
    return null;
  }

  /** Ignores any {@code response} but the answer to a probe of this term. */
  public void recordIfProbeAnswer(ParticipantResponse response) {
    int sendSequence = (int) response.sequence();
    if (response.term() == term && response.sequence() == Integer.toUnsignedLong(sendSequence)) {
      getWindow(response.participant().code()).recordAnswer(sendSequence);
    }
  }

  public void onTick() {
    long nowMs = links.nowMs();
    // An overloaded loop delays its ticks.
    double decayFactor = CongestionWindow.computeDecayFactor(nowMs - lastTickMs);
    lastTickMs = nowMs;
    isAnyCongested = false;
    for (ShardId participant : links.getParticipants()) {
      CongestionWindow window = getWindow(participant.code());
      if (window.isActive(nowMs)
          && links.getAvailability(participant.code()) == Availability.UNAVAILABLE) {
        window.reset();
      }
      window.onTick(nowMs, decayFactor);
      isAnyCongested |= window.isCongested(nowMs);
    }
  }

  private void sendProbe(int shardCode, int sendSequence) {
    AttemptId attempt = new AttemptId(shardIndex, term, Integer.toUnsignedLong(sendSequence));
    links.send(shardCode, new ParticipantRequest.Confirm(attempt, 1, LockToken.NONE, false));
  }
}
