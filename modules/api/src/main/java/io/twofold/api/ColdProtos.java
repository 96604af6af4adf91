package io.twofold.api;

import io.twofold.api.v1.Proto;
import io.twofold.model.ColdStatus;
import java.time.Instant;
import java.util.Optional;

/** Converts the status of the cold tier to and from its message. */
public final class ColdProtos {
  private ColdProtos() {}

  public static Proto.ColdStatus toProto(ColdStatus status) {
    Proto.ColdStatus.Builder builder =
        Proto.ColdStatus.newBuilder()
            .setState(Proto.ColdStatus.State.valueOf(status.state().name()))
            .setColdDocuments(status.countColdDocuments())
            .setColdBytes(status.countColdBytes())
            .addAllForeignPins(status.foreignPins());
    for (ColdStatus.TieredCollection collection : status.collections()) {
      builder
          .addCollectionsBuilder()
          .setName(collection.name())
          .setAfter(collection.after())
          .setColdDocuments(collection.coldDocuments())
          .setColdBytes(collection.coldBytes());
    }
    Optional.ofNullable(status.url()).ifPresent(builder::setUrl);
    Optional.ofNullable(status.erasedUntil())
        .map(Instant::toString)
        .ifPresent(builder::setErasedUntil);
    Optional.ofNullable(status.lowestPin()).ifPresent(builder::setLowestPin);
    Optional.ofNullable(status.problem()).ifPresent(builder::setProblem);
    return builder.build();
  }

  public static ColdStatus fromProto(Proto.ColdStatus status) {
    return new ColdStatus(
        ColdStatus.State.valueOf(status.getState().name()),
        status.hasUrl() ? status.getUrl() : null,
        status.getCollectionsList().stream()
            .map(
                each ->
                    new ColdStatus.TieredCollection(
                        each.getName(),
                        each.getAfter(),
                        each.getColdDocuments(),
                        each.getColdBytes()))
            .toList(),
        status.hasErasedUntil() ? Instant.parse(status.getErasedUntil()) : null,
        status.hasLowestPin() ? status.getLowestPin() : null,
        status.getForeignPinsList(),
        status.hasProblem() ? status.getProblem() : null);
  }
}
