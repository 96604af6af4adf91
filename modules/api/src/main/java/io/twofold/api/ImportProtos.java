package io.twofold.api;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.twofold.api.migration.StoreImportMigration;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Request;
import io.twofold.model.StoreName;
import io.twofold.model.TimeRange;
import io.twofold.model.TimeRanges;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Converts the records and steps of imports to and from their messages. */
public final class ImportProtos {
  private ImportProtos() {}

  public static Proto.ImportStep toProto(ImportStep step) {
    Proto.ImportStep.Builder proto = Proto.ImportStep.newBuilder();
    if (step instanceof ImportStep.Begin begin) {
      proto
          .getBeginBuilder()
          .setCatalogVersion(begin.catalogVersion())
          .setExportDigest(begin.exportDigest())
          .addAllStores(encodeStores(begin.stores()))
          .setWatermarkMs(begin.watermarkMs());
    } else if (step instanceof ImportStep.ReserveIds reserve) {
      Proto.ImportStep.ReserveIds.Builder ids =
          proto.setToken(reserve.token()).getReserveIdsBuilder();
      for (ImportStep.StoredOutcome entry : reserve.outcomes()) {
        ids.addOutcomesBuilder().setId(entry.id()).setOutcome(ByteString.copyFrom(entry.outcome()));
      }
    } else if (step instanceof ImportStep.WriteBatch batch) {
      byte[] request =
          RequestWire.encode(new Request.OneShot(batch.batchName(), batch.operations()));
      proto.setToken(batch.token()).setWriteBatch(ByteString.copyFrom(request));
      for (DocumentAttributes attributes : batch.attributes()) {
        if (attributes.hasLongId()) {
          proto.addLongIdIndexes(proto.getWriteTimesMsCount());
        }
        proto.addWriteTimesMs(attributes.writeTimeMs());
      }
    } else if (step instanceof ImportStep.AddIndex add) {
      proto.setToken(add.token()).setAddIndex(SchemaProtos.toProto(add.addition()));
    } else if (step instanceof ImportStep.Publish publish) {
      Proto.ImportStep.Publish.Builder builder =
          proto.setToken(publish.token()).getPublishBuilder();
      if (publish.source() != null) {
        builder.setSource(SchemaProtos.encodeImported(publish.source()));
      }
      for (TimeRange range : publish.expiredTimes().ranges()) {
        builder.addExpiredTimesBuilder().setFromMs(range.fromMs()).setUntilMs(range.untilMs());
      }
    } else {
      proto.setToken(((ImportStep.Abort) step).token()).setAbort(true);
    }
    return proto.build();
  }

  public static Proto.ImportStepResponse toProto(ImportStep.Response response) {
    return Proto.ImportStepResponse.newBuilder()
        .setToken(response.token())
        .setPhase(response.phase().name())
        .setIsRepeated(response.isRepeated())
        .addAllConflictingIds(response.conflictingIds())
        .build();
  }

  static Proto.Catalog.Import toProto(ImportRecord record) {
    return Proto.Catalog.Import.newBuilder()
        .setToken(record.token())
        .setPhase(record.phase().name())
        .setExportDigest(record.exportDigest())
        .addAllStores(encodeStores(record.stores()))
        .setWatermarkMs(record.watermarkMs())
        .setMayHoldOtherData(record.mayHoldOtherData())
        .setMayHoldLaterCommits(record.mayHoldLaterCommits())
        .setFirstCreatedId(record.firstCreatedId())
        .addAllAbandonedTableIds(record.abandonedTableIds())
        .build();
  }

  /** Throws an INVALID {@link TwofoldException} if the step is malformed. */
  public static ImportStep fromProto(Proto.ImportStep proto) {
    long token = proto.getToken();
    Proto.ImportStep.Begin begin = proto.getBegin();
    return switch (proto.getKindCase()) {
      case BEGIN ->
          new ImportStep.Begin(
              begin.getCatalogVersion(),
              begin.getExportDigest(),
              decodeStores(begin.getStoresList()),
              begin.getWatermarkMs());
      case RESERVE_IDS ->
          new ImportStep.ReserveIds(
              token,
              proto.getReserveIds().getOutcomesList().stream()
                  .map(
                      entry ->
                          new ImportStep.StoredOutcome(
                              entry.getId(), entry.getOutcome().toByteArray()))
                  .toList());
      case WRITE_BATCH ->
          decodeBatch(token, proto.getWriteBatch().toByteArray(), decodeAttributes(proto));
      case ADD_INDEX -> new ImportStep.AddIndex(token, SchemaProtos.fromProto(proto.getAddIndex()));
      case PUBLISH ->
          new ImportStep.Publish(
              token,
              proto.getPublish().hasSource()
                  ? SchemaProtos.fromProto(proto.getPublish().getSource())
                  : null,
              new TimeRanges(
                  proto.getPublish().getExpiredTimesList().stream()
                      .map(range -> new TimeRange(range.getFromMs(), range.getUntilMs()))
                      .toList()));
      case ABORT -> new ImportStep.Abort(token);
      case KIND_NOT_SET ->
          throw TwofoldException.invalid(ErrorCode.MALFORMED, "the import step has no kind");
    };
  }

  public static ImportStep.Response fromProto(Proto.ImportStepResponse proto) {
    return new ImportStep.Response(
        proto.getToken(),
        ImportRecord.Phase.valueOf(proto.getPhase()),
        proto.getIsRepeated(),
        proto.getConflictingIdsList());
  }

  static ImportLog decodeImportLog(Proto.Catalog catalog) {
    List<ImportRecord> records =
        new ArrayList<>(StoreImportMigration.convertStates(catalog.getStoreImportsList()));
    for (Proto.Catalog.Import proto : catalog.getImportsList()) {
      records.add(
          new ImportRecord(
              proto.getToken(),
              ImportRecord.Phase.valueOf(proto.getPhase()),
              proto.getExportDigest(),
              decodeStores(proto.getStoresList()),
              proto.getWatermarkMs(),
              proto.getMayHoldOtherData(),
              proto.getMayHoldLaterCommits(),
              proto.getFirstCreatedId(),
              proto.getAbandonedTableIdsList()));
    }
    return new ImportLog(records);
  }

  private static List<DocumentAttributes> decodeAttributes(Proto.ImportStep proto) {
    Set<Integer> longIdIndexes = new HashSet<>(proto.getLongIdIndexesList());
    return IntStream.range(0, proto.getWriteTimesMsCount())
        .mapToObj(
            index ->
                new DocumentAttributes(proto.getWriteTimesMs(index), longIdIndexes.contains(index)))
        .toList();
  }

  private static ImportStep decodeBatch(
      long token, byte[] encodedRequest, List<DocumentAttributes> attributes) {
    if (RequestView.open(encodedRequest).toRequest() instanceof Request.OneShot request) {
      return new ImportStep.WriteBatch(
          token, requireNonNullElse(request.id(), ""), request.operations(), attributes);
    }
    throw TwofoldException.invalid(ErrorCode.MALFORMED, "write_batch is no one-shot transaction");
  }

  private static List<Proto.StoreName> encodeStores(List<StoreName> stores) {
    return stores.stream().map(ExpiryProtos::toProto).toList();
  }

  private static List<StoreName> decodeStores(List<Proto.StoreName> stores) {
    return stores.stream().map(ExpiryProtos::fromProto).toList();
  }
}
