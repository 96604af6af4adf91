package io.twofold.coordinator.gateway;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.ExpressionFields;
import io.twofold.api.wire.OperationView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.api.wire.TextView;
import io.twofold.api.wire.WireWriter;
import io.twofold.coordinator.FeedTemplate;
import io.twofold.coordinator.ShardResult;
import io.twofold.coordinator.Work;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.InternalArgument;
import io.twofold.transaction.OperationBinder;
import io.twofold.transaction.expression.BoundExpression;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Binds the operations of a request to shards, and decodes their results. Thread-safe. */
public final class OperationCodec {
  public static final TransactionError OVERSIZE_RESULTS =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the column names and defaults in the results exceed "
              + Limits.MAX_RESULT_OVERHEAD_BYTES
              + " bytes");

  private final OperationBinder<RowOperationView> rowBinder;
  private final OperationBinder<DocumentOperationView> documentBinder;
  private final boolean isComparedOnly;

  public OperationCodec(
      OperationBinder<RowOperationView> rowBinder,
      OperationBinder<DocumentOperationView> documentBinder) {
    this(rowBinder, documentBinder, false);
  }

  private OperationCodec(
      OperationBinder<RowOperationView> rowBinder,
      OperationBinder<DocumentOperationView> documentBinder,
      boolean isComparedOnly) {
    this.isComparedOnly = isComparedOnly;
    this.rowBinder = rowBinder;
    this.documentBinder = documentBinder;
  }

  /** Returns a codec for requests that never run; see {@link BoundOperation#setComparedOnly}. */
  OperationCodec createComparingCodec() {
    return new OperationCodec(rowBinder, documentBinder, true);
  }

  /** Binds reads that have no outcome, and so use no {@link Feature}. */
  public Work bind(RequestView request, Catalog catalog) {
    return bind(request, catalog, 0);
  }

  /** Validates and groups operations, or throws an INVALID {@link TwofoldException}. */
  public Work bind(RequestView request, Catalog catalog, int clusterVersion) {
    return bind(request, Map.of(), catalog, clusterVersion, _ -> {});
  }

  /**
   * As {@link #bind(RequestView, Catalog, int)}.
   *
   * @param arguments by operation index
   * @param memoryReserver gets the size of {@link Work#parts} before their allocation, and may
   *     throw
   */
  Work bind(
      RequestView request,
      Map<Integer, InternalArgument> arguments,
      Catalog catalog,
      int clusterVersion,
      LongConsumer memoryReserver) {
    WorkBuilder builder = WorkBuilder.acquire(request.getByteCount(), clusterVersion);
    try {
      return bind(request, arguments, catalog, clusterVersion, memoryReserver, builder);
    } finally {
      builder.release();
    }
  }

  private Work bind(
      RequestView request,
      Map<Integer, InternalArgument> arguments,
      Catalog catalog,
      int clusterVersion,
      LongConsumer memoryReserver,
      WorkBuilder builder) {
    WireWriter feedWrites = catalog.hasFeed() ? new WireWriter(request.getByteCount()) : null;
    boolean isStep = request.kind() != RequestView.Kind.TRANSACT;
    IntSet storeIds = isStep ? new IntLinkedOpenHashSet(4) : IntSet.of();
    IntList feedGaps = null;
    boolean onlyWrites = true;
    boolean canJoinRowGroup = !isStep && arguments.isEmpty();
    int groupKey = Work.NO_GROUP;
    for (int index = 0; index < request.getOperationCount(); index++) {
      OperationView operation = request.readOperation(index);
      InternalArgument argument = arguments.isEmpty() ? null : arguments.get(index);
      BoundOperation bound = builder.beginOperation();
      bindOperation(operation, argument, index, catalog, bound);
      boolean isReported = bound.reportsWrite();
      ByteWriter strongHashInput = bound.fingerprintInputWriter();
      if (operation.hasRules()) {
        requireSyntaxEnabled(operation.expressions(), index, clusterVersion);
        strongHashInput = bindTextParameters(operation, index, catalog, strongHashInput);
      }
      builder.endOperation(
          operation instanceof RowOperationView, operation.isWrite(), strongHashInput);
      onlyWrites &= operation.isWrite();
      canJoinRowGroup &= !operation.isScan();
      if (operation instanceof DocumentOperationView document) {
        int key = computeGroupKey(document);
        groupKey =
            groupKey == Work.NO_GROUP || groupKey == key
                ? key
                : groupKey | Work.MULTIPLE_DOCUMENTS_FLAG;
      }
      if (feedWrites != null && operation.isWrite()) {
        if (isReported || operation.isComputed()) {
          feedGaps = feedGaps == null ? new IntArrayList() : feedGaps;
          feedGaps.add(index);
          feedGaps.add(feedWrites.size());
        } else {
          request.copyOperation(index, operation, feedWrites);
        }
      }
      if (isStep) {
        storeIds.add(operation.getStoreId(catalog));
      }
    }
    if (feedWrites != null && feedWrites.size() > Limits.MAX_FEED_TRANSACTION_BYTES) {
      throw new TwofoldException(Status.INVALID, FeedLog.OVERSIZE_WRITES);
    }
    memoryReserver.accept(builder.estimatePartBytes());
    byte[] feedBytes = feedWrites == null ? Work.NO_FEED_WRITES : feedWrites.toByteArray();
    Work work =
        builder.build(
            catalog.version(),
            onlyWrites ? groupKey : groupKey | Work.READS_FLAG,
            canJoinRowGroup,
            feedGaps == null ? feedBytes : FeedTemplate.encodeTemplate(feedGaps, feedBytes));
    return isStep ? work.withStoreIds(List.copyOf(storeIds)) : work;
  }

  /** Returns one result for each operation, or null if they would not fit a reply. */
  public @Nullable List<Result> decodeResults(
      RequestView request, Catalog catalog, List<ShardResult> shardResults) {
    Result[] results = new Result[request.getOperationCount()];
    Arrays.fill(results, Result.NONE);
    List<ShardResult> sorted = new ArrayList<>(shardResults);
    sorted.sort(Comparator.comparingInt(ShardResult::operationIndex));
    long overheadBytes = 0;
    long valueBytes = ShardResult.countBytes(shardResults);
    for (int position = 0; position < sorted.size(); ) {
      int index = sorted.get(position).operationIndex();
      List<byte[]> encoded = new ArrayList<>(1);
      while (position < sorted.size() && sorted.get(position).operationIndex() == index) {
        encoded.add(sorted.get(position++).bytes());
      }
      if (index >= results.length) {
        // A stored outcome has the results of the step that committed, whichever step is resent.
        break;
      }
      switch (request.readOperation(index)) {
        case RowOperationView row -> {
          results[index] = rowBinder.decodeResult(row, catalog, encoded);
          overheadBytes += rowBinder.estimateOverheadBytes(row, catalog, results[index]);
          valueBytes += rowBinder.estimateExpansionBytes(row, catalog, results[index]);
        }
        case DocumentOperationView document ->
            results[index] = documentBinder.decodeResult(document, catalog, encoded);
      }
      if (overheadBytes > Limits.MAX_RESULT_OVERHEAD_BYTES
          || overheadBytes + valueBytes > Limits.MAX_ENCODED_RESULT_BYTES) {
        return null;
      }
    }
    return Arrays.asList(results);
  }

  private void bindOperation(
      OperationView operation,
      @Nullable InternalArgument argument,
      int index,
      Catalog catalog,
      BoundOperation bound) {
    bound.setComparedOnly(isComparedOnly);
    try {
      switch (operation) {
        case RowOperationView row -> {
          if (argument instanceof InternalArgument.ExportedRow
              || argument instanceof InternalArgument.ForbiddenParents) {
            rowBinder.bind(row, argument, catalog, bound);
          } else {
            rowBinder.bind(row, catalog, bound);
          }
        }
        case DocumentOperationView document -> {
          if (argument == null) {
            documentBinder.bind(document, catalog, bound);
          } else {
            documentBinder.bind(document, argument, catalog, bound);
          }
        }
      }
    } catch (TwofoldException e) {
      throw e.withOperationIndex(index);
    }
  }

  /** A shard of the previous release halts on a source that it cannot parse. */
  private static void requireSyntaxEnabled(ExpressionFields fields, int index, int clusterVersion) {
    try {
      if (!Feature.QUOTED_NAMES.isEnabledAt(clusterVersion)
          && fields.listSources().stream().anyMatch(BoundExpression::hasQuotedName)) {
        FeatureGate.requireEnabled(Feature.QUOTED_NAMES, clusterVersion);
      }
    } catch (TwofoldException e) {
      throw e.withOperationIndex(index);
    }
  }

  /**
   * Returns the fingerprint input that an operation has in JSON, where a timestamp, date, uuid or
   * bytes parameter can only be a string.
   */
  private ByteWriter bindTextParameters(
      OperationView operation, int index, Catalog catalog, ByteWriter typedInput) {
    if (!operation.expressions().convertParametersToText()) {
      return typedInput;
    }
    BoundOperation bound = new BoundOperation();
    try {
      bindOperation(operation, null, index, catalog, bound);
      return bound.fingerprintInputWriter();
    } catch (TwofoldException _) {
      return typedInput; // Its base64 is too large, so JSON cannot express the operation.
    }
  }

  /** Writers of documents with equal group keys wait for each other, so collisions must be rare. */
  private static int computeGroupKey(DocumentOperationView operation) {
    TextView key = operation.key();
    int keyHash = Hashing.xxh3_64().hashBytesToInt(key.array(), key.offset(), key.length());
    return (keyHash + 4 * operation.collection().hashCode()) & Work.DOCUMENT_HASH_MASK;
  }
}
