package io.twofold.api;

import com.google.protobuf.InvalidProtocolBufferException;
import io.twofold.api.v1.Proto;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Converts the archive's status and verification to and from their messages. */
public final class ArchiveProtos {
  private ArchiveProtos() {}

  public static Proto.ArchiveStatus toProto(ArchiveStatus status) {
    Proto.ArchiveStatus.Builder builder =
        Proto.ArchiveStatus.newBuilder()
            .setState(Proto.ArchiveStatus.State.valueOf(status.state().name()))
            .setShardsWithoutBase(status.shardsWithoutBase());
    Optional.ofNullable(status.url()).ifPresent(builder::setUrl);
    Optional.ofNullable(status.retention()).ifPresent(builder::setRetention);
    Optional.ofNullable(status.earliestTime())
        .map(Instant::toString)
        .ifPresent(builder::setEarliestTime);
    Optional.ofNullable(status.latestTime())
        .map(Instant::toString)
        .ifPresent(builder::setLatestTime);
    Optional.ofNullable(status.lagMs()).ifPresent(builder::setLagMs);
    Optional.ofNullable(status.problem()).ifPresent(builder::setProblem);
    return builder.build();
  }

  public static Proto.ArchiveVerification toProto(ArchiveVerification verification) {
    return Proto.ArchiveVerification.newBuilder()
        .setComplete(verification.complete())
        .setPointCount(verification.pointCount())
        .setByteCount(verification.byteCount())
        .addAllProblems(verification.problems())
        .build();
  }

  public static ArchiveStatus fromProto(Proto.ArchiveStatus status) {
    return new ArchiveStatus(
        ArchiveStatus.State.valueOf(status.getState().name()),
        status.hasUrl() ? status.getUrl() : null,
        status.hasRetention() ? status.getRetention() : null,
        status.hasEarliestTime() ? Instant.parse(status.getEarliestTime()) : null,
        status.hasLatestTime() ? Instant.parse(status.getLatestTime()) : null,
        status.hasLagMs() ? Long.valueOf(status.getLagMs()) : null,
        status.getShardsWithoutBase(),
        status.hasProblem() ? status.getProblem() : null);
  }

  public static ArchiveVerification fromProto(Proto.ArchiveVerification verification) {
    return new ArchiveVerification(
        verification.getComplete(),
        verification.getPointCount(),
        verification.getByteCount(),
        List.copyOf(verification.getProblemsList()));
  }

  /** Decodes a message from another node. */
  public static ArchiveStatus decodeStatus(byte[] bytes) {
    try {
      return fromProto(Proto.ArchiveStatus.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes a message from another node. */
  public static ArchiveVerification decodeVerification(byte[] bytes) {
    try {
      return fromProto(Proto.ArchiveVerification.parseFrom(bytes));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
