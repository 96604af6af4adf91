package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.Inspection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Converts inspections. */
public final class InspectionProtos {
  private InspectionProtos() {}

  public static Proto.Inspection toProto(Inspection inspection) {
    Proto.Inspection.Builder proto =
        Proto.Inspection.newBuilder().addAllUnansweredShards(inspection.unansweredShards());
    for (Inspection.IndexBuild build : inspection.indexBuilds()) {
      Proto.Inspection.IndexBuild.Builder entry =
          proto
              .addIndexBuildsBuilder()
              .setStore(build.store())
              .setIndex(build.index())
              .setBuilt(build.built());
      if (build.problem() != null) {
        entry.setProblem(build.problem());
      }
    }
    for (Inspection.OpenTransaction open : inspection.transactions()) {
      Proto.Inspection.OpenTransaction.Builder entry =
          proto
              .addTransactionsBuilder()
              .setAttempt(open.attempt())
              .setState(open.state().name())
              .setAgeMs(open.ageMs())
              .setIdleMs(open.idleMs())
              .setDependentCount(open.dependentCount())
              .setLeaderAttempt(Objects.toString(open.leaderAttempt(), ""))
              .addAllAwaitedShards(open.awaitedShards());
      Optional.ofNullable(open.id()).ifPresent(entry::setId);
    }
    for (Inspection.InDoubtAttempt prepared : inspection.inDoubt()) {
      proto
          .addInDoubtBuilder()
          .setAttempt(prepared.attempt())
          .setShard(prepared.shard())
          .setAgeMs(prepared.ageMs());
    }
    for (Inspection.LockedKey lock : inspection.locks()) {
      proto
          .addLocksBuilder()
          .setShard(lock.shard())
          .setKey(lock.key())
          .setHolderCount(lock.holderCount())
          .setWaiterCount(lock.waiterCount())
          .setRefusalCount(lock.refusalCount())
          .addAllHolders(convert(lock.holders(), InspectionProtos::toProto))
          .addAllWaiters(convert(lock.waiters(), InspectionProtos::toProto));
    }
    for (Inspection.HotKey key : inspection.hotKeys()) {
      proto
          .addHotKeysBuilder()
          .setShard(key.shard())
          .setKey(key.key())
          .setLockCount(key.lockCount())
          .setWaitCount(key.waitCount());
    }
    for (Inspection.Deadlock deadlock : inspection.deadlocks()) {
      Proto.Inspection.Deadlock.Builder entry =
          proto
              .addDeadlocksBuilder()
              .setAttempt(deadlock.attempt())
              .setAgeMs(deadlock.ageMs())
              .setMessage(deadlock.message());
      Optional.ofNullable(deadlock.id()).ifPresent(entry::setId);
    }
    for (Inspection.Traffic traffic : inspection.traffic()) {
      proto
          .addTrafficBuilder()
          .setNode(traffic.node())
          .putAllReplies(traffic.replies())
          .putAllLatencyBuckets(traffic.latencyBuckets());
    }
    return proto.build();
  }

  private static Proto.Inspection.LockRequest toProto(Inspection.LockRequest request) {
    return Proto.Inspection.LockRequest.newBuilder()
        .setAttempt(request.attempt())
        .setMode(request.mode())
        .setDurationMs(request.durationMs())
        .build();
  }

  public static Inspection fromProto(Proto.Inspection proto) {
    return new Inspection(
        convert(proto.getTransactionsList(), InspectionProtos::fromProto),
        convert(
            proto.getInDoubtList(),
            prepared ->
                new Inspection.InDoubtAttempt(
                    prepared.getAttempt(), prepared.getShard(), prepared.getAgeMs())),
        convert(proto.getLocksList(), InspectionProtos::fromProto),
        convert(
            proto.getHotKeysList(),
            key ->
                new Inspection.HotKey(
                    key.getShard(), key.getKey(), key.getLockCount(), key.getWaitCount())),
        convert(proto.getDeadlocksList(), InspectionProtos::fromProto),
        convert(
            proto.getTrafficList(),
            traffic ->
                new Inspection.Traffic(
                    traffic.getNode(), traffic.getRepliesMap(), traffic.getLatencyBucketsMap())),
        List.copyOf(proto.getUnansweredShardsList()),
        convert(
            proto.getIndexBuildsList(),
            build ->
                new Inspection.IndexBuild(
                    build.getStore(),
                    build.getIndex(),
                    build.getBuilt(),
                    build.hasProblem() ? build.getProblem() : null)));
  }

  private static Inspection.OpenTransaction fromProto(Proto.Inspection.OpenTransaction proto) {
    return new Inspection.OpenTransaction(
        proto.getAttempt(),
        proto.hasId() ? proto.getId() : null,
        Inspection.State.valueOf(proto.getState()),
        proto.getAgeMs(),
        List.copyOf(proto.getAwaitedShardsList()),
        proto.getIdleMs(),
        proto.getDependentCount(),
        proto.getLeaderAttempt().isEmpty() ? null : proto.getLeaderAttempt());
  }

  private static Inspection.LockedKey fromProto(Proto.Inspection.LockedKey proto) {
    return new Inspection.LockedKey(
        proto.getShard(),
        proto.getKey(),
        proto.getHolderCount(),
        proto.getWaiterCount(),
        proto.getRefusalCount(),
        convert(proto.getHoldersList(), InspectionProtos::fromProto),
        convert(proto.getWaitersList(), InspectionProtos::fromProto));
  }

  private static Inspection.LockRequest fromProto(Proto.Inspection.LockRequest proto) {
    return new Inspection.LockRequest(proto.getAttempt(), proto.getMode(), proto.getDurationMs());
  }

  private static Inspection.Deadlock fromProto(Proto.Inspection.Deadlock proto) {
    return new Inspection.Deadlock(
        proto.getAttempt(),
        proto.hasId() ? proto.getId() : null,
        proto.getAgeMs(),
        proto.getMessage());
  }

  private static <A, B> List<B> convert(List<A> entries, Function<A, B> converter) {
    return entries.stream().map(converter).toList();
  }
}
