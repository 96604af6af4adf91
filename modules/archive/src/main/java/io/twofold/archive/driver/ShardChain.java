package io.twofold.archive.driver;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.format.ChainEnd;
import io.twofold.archive.upload.SegmentResult;
import io.twofold.archive.upload.UploadRequest;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.snapshot.cut.LogCut;
import io.twofold.topology.split.SplitOrigin;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extends the archived log of one shard from cut to cut. */
final class ShardChain {
  private static final Logger LOG = LoggerFactory.getLogger(ShardChain.class);

  /** After this time for one segment another replica tries, whose node may reach the store. */
  private static final int SEGMENT_TIMEOUT_MS = 10_000;

  private final DriverContext context;
  private final ArchiveTarget target;
  private final ShardId shard;
  private final BooleanSupplier isActive;

  /** Null if the next cut must start a chain. */
  private @Nullable ChainEnd end;

  /** Whether a replica has compared {@link #end} with its log since it was read from the store. */
  private boolean isConfirmed;

  /** Whether the cluster knows that it has written {@link #end}, even if no log shows it (B9). */
  private final boolean isRecorded;

  private boolean hasDiverged;

  /** Where the first chain of a new shard starts, until that chain ends. */
  private @Nullable SplitOrigin origin;

  /**
   * The replicas that have failed since the chain last advanced, and those that lack the entries.
   */
  private final Set<Integer> triedNodeIds = new TreeSet<>();

  private final Set<Integer> discardingNodeIds = new TreeSet<>();

  ShardChain(
      DriverContext context,
      ArchiveTarget target,
      ShardId shard,
      @Nullable ChainEnd end,
      @Nullable SplitOrigin origin,
      boolean isRecorded,
      BooleanSupplier isActive) {
    this.isRecorded = isRecorded;
    this.origin = origin;
    this.context = context;
    this.target = target;
    this.shard = shard;
    this.end = end;
    this.isActive = isActive;
  }

  @Nullable SplitOrigin getOrigin() {
    return origin;
  }

  @Nullable ChainEnd getEnd() {
    return end;
  }

  /**
   * Returns whether the shard lacks an entry that was archived, as after a rollback of its disks.
   */
  boolean hasDiverged() {
    return hasDiverged;
  }

  /** Leaves a gap: the shard has no further point until it has a new chain and a base for it. */
  void endChain() {
    origin = null;
    end = null;
    context.meters().counter("twofold.archive.gaps").increment();
  }

  /**
   * Completes once the shard is known to have the chain's last entry, or the chain has ended or
   * diverged.
   */
  CompletableFuture<?> confirmEnd(LogCut.ShardPosition cut) {
    if (end == null) {
      return CompletableFuture.allOf();
    }
    hasDiverged |= cut.position().index() < end.getIndex();
    return extendTo(new LogCut.ShardPosition(shard, cut.nodeId(), end.position()), end.chainId());
  }

  /** Completes once the chain has reached {@code cut}, has ended or has diverged. */
  CompletableFuture<?> extendTo(LogCut.ShardPosition cut, long newChainId) {
    triedNodeIds.clear();
    if (end == null) {
      end =
          new ChainEnd(
              newChainId,
              origin == null ? cut.position() : origin.position(),
              ChainEnd.NO_CHECKSUM,
              0);
      isConfirmed = true;
      discardingNodeIds.clear();
    }

    CompletableFuture<Boolean> result = new CompletableFuture<>();
    requestSegment(cut.nodeId(), cut, result);
    return result;
  }

  private void requestSegment(
      int nodeId, LogCut.ShardPosition cut, CompletableFuture<Boolean> result) {
    long maxIndex = cut.position().index();
    if (end == null
        || hasDiverged
        || (isConfirmed && end.getIndex() >= maxIndex)
        || !isActive.getAsBoolean()) {
      hasDiverged |=
          end != null && end.getIndex() == maxIndex && !end.position().equals(cut.position());
      result.complete(true);
      return;
    }
    long deadlineMs = context.loop().nowMs() + SEGMENT_TIMEOUT_MS;
    var _ =
        context
            .requestUpload(
                nodeId,
                new UploadRequest.ForSegment(target, shard, end, maxIndex),
                () -> context.loop().nowMs() < deadlineMs)
            .thenAccept(body -> recordResult(nodeId, SegmentResult.decode(body)))
            .whenComplete(
                (_, failure) -> {
                  Optional<Integer> nextNodeId =
                      failure == null ? Optional.of(nodeId) : chooseNextNode(nodeId, cut.nodeId());
                  nextNodeId.ifPresentOrElse(
                      next -> requestSegment(next, cut, result),
                      () -> result.completeExceptionally(failure));
                });
  }

  private void recordResult(int nodeId, SegmentResult result) {
    switch (result.kind()) {
      case CONTINUED -> {
        end = result.end();
        isConfirmed = true;
        triedNodeIds.clear();
        discardingNodeIds.clear();
      }
      case DIVERGED -> hasDiverged = true;
      case DISCARDED -> {
        discardingNodeIds.add(nodeId);
        throw TwofoldException.unavailable(
            "a replica of shard " + shard + " has discarded unarchived entries");
      }
    }
  }

  /** Ends the chain once the leader lacks the entries and no other replica has supplied them. */
  private Optional<Integer> chooseNextNode(int failedNodeId, int leaderNodeId) {
    triedNodeIds.add(failedNodeId);

    Optional<Integer> untried =
        context.topology().getMetadata().getReplicas(shard).stream()
            .filter(
                nodeId ->
                    !triedNodeIds.contains(nodeId)
                        && context.topology().getHealth().isReachable(nodeId))
            .findFirst();
    if (untried.isEmpty() && discardingNodeIds.contains(leaderNodeId)) {
      if (!isConfirmed && !isRecorded) {
        hasDiverged = true;
        return Optional.of(leaderNodeId);
      }
      LOG.warn(
          "The archive gets a gap: shard {} has discarded its log after {}",
          shard,
          requireNonNull(end).position());
      endChain();
      return Optional.of(leaderNodeId);
    }
    return untried;
  }
}
