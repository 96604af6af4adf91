package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Converts expiry policies, their changes and their progress. */
final class ExpiryProtos {
  private ExpiryProtos() {}

  static void encodeChange(SchemaChange.ExpiryChange change, Proto.SchemaChange.Builder proto) {
    if (change instanceof SchemaChange.SetExpiry set) {
      Proto.SetExpiry.Builder builder =
          proto
              .getSetExpiryBuilder()
              .setStore(toProto(set.store()))
              .setAfterMs(TimeUnit.MILLISECONDS.convert(set.after()))
              .setPaused(set.isPaused());
      Optional.ofNullable(set.column()).ifPresent(builder::setColumn);
    } else if (change instanceof SchemaChange.RemoveExpiry remove) {
      proto.setRemoveExpiry(toProto(remove.store()));
    } else {
      proto.setSetExpiryPaused(change instanceof SchemaChange.PauseExpiry);
    }
  }

  static SchemaChange.SetExpiry fromProto(Proto.SetExpiry proto) {
    if (!proto.hasAfterMs()) {
      throw ValueProtos.malformed("set_expiry has no after_ms");
    }
    return new SchemaChange.SetExpiry(
        fromProto(proto.getStore()),
        proto.hasColumn() ? proto.getColumn() : null,
        Duration.ofMillis(proto.getAfterMs()),
        proto.getPaused());
  }

  static StoreName fromProto(Proto.StoreName proto) {
    return new StoreName(proto.getIsTable(), proto.getName());
  }

  static ExpiryPolicy fromProto(Proto.Catalog.ExpiryPolicy proto) {
    return new ExpiryPolicy(
        proto.getStoreId(),
        proto.hasColumn() ? proto.getColumn() : null,
        proto.getAfterMs(),
        proto.getStartTimeMs(),
        proto.getChangeTimeMs(),
        proto.getPaused());
  }

  static ExpiryStatus fromProto(Proto.ExpiryStatus proto) {
    return new ExpiryStatus(
        fromProto(proto.getStore()),
        fromProto(proto.getPolicy()),
        proto.getScannedCount(),
        proto.getDeletedCount(),
        proto.getSweptUntilMs());
  }

  static Proto.ExpiryStatus toProto(ExpiryStatus status) {
    return Proto.ExpiryStatus.newBuilder()
        .setStore(toProto(status.store()))
        .setPolicy(toProto(status.policy()))
        .setScannedCount(status.scannedCount())
        .setDeletedCount(status.deletedCount())
        .setSweptUntilMs(status.sweptUntilMs())
        .build();
  }

  static Proto.Catalog.ExpiryPolicy toProto(ExpiryPolicy policy) {
    Proto.Catalog.ExpiryPolicy.Builder proto =
        Proto.Catalog.ExpiryPolicy.newBuilder()
            .setStoreId(policy.storeId())
            .setAfterMs(policy.afterMs())
            .setStartTimeMs(policy.startTimeMs())
            .setChangeTimeMs(policy.changeTimeMs())
            .setPaused(policy.isPaused());
    Optional.ofNullable(policy.column()).ifPresent(proto::setColumn);
    return proto.build();
  }

  static Proto.StoreName toProto(StoreName store) {
    return Proto.StoreName.newBuilder().setIsTable(store.isTable()).setName(store.name()).build();
  }
}
