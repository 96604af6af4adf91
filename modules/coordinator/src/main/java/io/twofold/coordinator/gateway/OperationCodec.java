package io.twofold.coordinator.gateway;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.coordinator.ShardResult;
import io.twofold.coordinator.Work;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.OperationBinder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the operations of a request to shards, and decodes their results. Thread-safe. */
public final class OperationCodec {
  private final OperationBinder<Operation.RowOperation> rowBinder;
  private final OperationBinder<Operation.DocumentOperation> documentBinder;
  private final Function<List<Operation>, byte[]> feedEncoder;

  public OperationCodec(
      OperationBinder<Operation.RowOperation> rowBinder,
      OperationBinder<Operation.DocumentOperation> documentBinder,
      Function<List<Operation>, byte[]> feedEncoder) {
    this.feedEncoder = feedEncoder;
    this.rowBinder = rowBinder;
    this.documentBinder = documentBinder;
  }

  /** Returns the 128-bit hash by which requests are compared (R15). */
  static byte[] computeFingerprint(byte[] bytes, int length) {
    return Hashing.xxh3_128().hashBytesTo128Bits(bytes, 0, length).toByteArray();
  }

  /** Validates and groups operations, or throws an INVALID {@link TwofoldException}. */
  public Work bind(List<Operation> operations, Catalog catalog) {
    if (operations.size() > Limits.MAX_OPERATIONS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "request has "
              + operations.size()
              + " operations, the limit is "
              + Limits.MAX_OPERATIONS);
    }
    BoundOperation[] boundOperations = new BoundOperation[operations.size()];
    ByteWriter meaning = new ByteWriter(384);
    long byteCount = 0;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      BoundOperation bound = bindOperation(operation, index, catalog);
      byteCount += (long) bound.command().length * bound.shards().size();
      if (byteCount > Limits.MAX_REQUEST_BYTES) {
        throw TwofoldException.invalid(
            ErrorCode.TOO_LARGE, "request exceeds " + Limits.MAX_REQUEST_BYTES + " bytes");
      }
      meaning.writeBoolean(operation instanceof Operation.RowOperation).writeBytes(bound.meaning());
      boundOperations[index] = bound;
    }
    return Work.create(
        catalog.version(),
        computeFingerprint(meaning.array(), meaning.size()),
        boundOperations,
        computeGroupKey(operations),
        catalog.hasFeed() ? encodeFeedWrites(operations, catalog) : Work.NO_FEED_WRITES);
  }

  private byte[] encodeFeedWrites(List<Operation> operations, Catalog catalog) {
    List<Operation> writes = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      if (operation.isWrite()) {
        writes.add(
            operation instanceof Operation.RowOperation row
                ? rowBinder.normalizeWrite(row, catalog)
                : operation);
      }
    }
    byte[] encoded = feedEncoder.apply(writes);
    if (encoded.length > Limits.MAX_FEED_TRANSACTION_BYTES) {
      throw new TwofoldException(Status.INVALID, FeedLog.OVERSIZE_WRITES);
    }
    return encoded;
  }

  /** Returns a hash of the first document of a request that only writes. */
  private static int computeGroupKey(List<Operation> operations) {
    int groupKey = Work.NO_GROUP;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (!operation.isWrite()) {
        return Work.NO_GROUP;
      }
      if (groupKey == Work.NO_GROUP && operation instanceof Operation.DocumentOperation write) {
        groupKey = 31 * write.collection().hashCode() + write.key().hashCode();
      }
    }
    return groupKey;
  }

  /** Returns one result for each operation, or null if they would not fit a reply. */
  public @Nullable List<Result> decodeResults(
      List<Operation> operations, Catalog catalog, List<ShardResult> shardResults) {
    if (shardResults.isEmpty()) {
      return Collections.nCopies(operations.size(), Result.NONE);
    }
    Map<Integer, List<byte[]>> resultsByIndex = new HashMap<>();
    for (ShardResult result : shardResults) {
      resultsByIndex
          .computeIfAbsent(result.operationIndex(), _ -> new ArrayList<>(1))
          .add(result.bytes());
    }
    List<Result> results = new ArrayList<>(operations.size());
    long overheadBytes = 0;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      List<byte[]> encoded = resultsByIndex.get(index);
      Result result = encoded == null ? Result.NONE : decodeResult(operation, catalog, encoded);
      if (encoded != null && operation instanceof Operation.RowOperation row) {
        overheadBytes += rowBinder.estimateOverheadBytes(row, catalog, result);
      }
      if (overheadBytes > Limits.MAX_RESULT_OVERHEAD_BYTES) {
        return null;
      }
      results.add(result);
    }
    return results;
  }

  private BoundOperation bindOperation(Operation operation, int index, Catalog catalog) {
    try {
      return switch (operation) {
        case Operation.RowOperation row -> rowBinder.bind(row, catalog);
        case Operation.DocumentOperation document -> documentBinder.bind(document, catalog);
      };
    } catch (TwofoldException e) {
      throw new TwofoldException(
          e.getStatus(), new TransactionError(e.getError().code(), e.getError().message(), index));
    }
  }

  private Result decodeResult(Operation operation, Catalog catalog, List<byte[]> encoded) {
    return switch (operation) {
      case Operation.RowOperation row -> rowBinder.decodeResult(row, catalog, encoded);
      case Operation.DocumentOperation document ->
          documentBinder.decodeResult(document, catalog, encoded);
    };
  }
}
