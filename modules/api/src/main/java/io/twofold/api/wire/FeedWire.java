package io.twofold.api.wire;

import static io.twofold.api.v1.Proto.ChangeFeedRequest.CHANGE_TOKEN_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.CATALOG_VERSION_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.COMMIT_TIME_MS_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.ID_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.OPERATIONS_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.POSITION_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.FeedTransaction.SCHEMA_CHANGE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.ReadFeedRequest.CURSOR_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.ReadFeedRequest.LIMIT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.ReadFeedRequest.PARTITION_COUNT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.ReadFeedRequest.PARTITION_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.DISABLE_FEED_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.ENABLE_FEED_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Request.READ_FEED_FIELD_NUMBER;

import io.twofold.api.SchemaProtos;
import io.twofold.api.v1.Proto;
import io.twofold.model.ChangeToken;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The messages of the change feed. */
public final class FeedWire {
  private FeedWire() {}

  /** Encodes a repeated field, so the concatenation of several results is one too. */
  public static byte[] encodeOperations(List<Operation> operations) {
    WireWriter writer = new WireWriter(512);
    RequestWire.writeOperations(writer, operations);
    return writer.toByteArray();
  }

  /** Returns the size of {@link #encodeOperations}, without decoding those of a feed entry. */
  public static int countOperationBytes(List<Operation> operations) {
    return operations instanceof EncodedOperations encoded && !encoded.isEmpty()
        ? encoded.getByteCount()
        : encodeOperations(operations).length;
  }

  public static byte[] encodeSchemaChange(SchemaChange change) {
    return Proto.FeedTransaction.newBuilder()
        .setSchemaChange(SchemaProtos.toProto(change))
        .build()
        .toByteArray();
  }

  /** Decodes operations or a schema change. The result's other fields are empty. */
  public static FeedTransaction decodeContent(byte[] bytes) {
    return WireReader.decode(
        bytes,
        reader -> {
          IntStream.Builder offsets = IntStream.builder();
          SchemaChange schemaChange = null;
          for (int offset = 0, field;
              (field = reader.nextField()) != 0;
              offset = reader.getPosition()) {
            switch (field) {
              case OPERATIONS_FIELD_NUMBER -> {
                offsets.add(offset);
                reader.skipMessage();
              }
              case SCHEMA_CHANGE_FIELD_NUMBER -> schemaChange = readSchemaChange(reader);
              default -> reader.skipField();
            }
          }
          List<Operation> operations = new EncodedOperations(bytes, offsets.build().toArray());
          return new FeedTransaction("", Instant.EPOCH, "", 0, operations, schemaChange);
        });
  }

  private static SchemaChange readSchemaChange(WireReader reader) throws IOException {
    return SchemaProtos.fromProto(Proto.SchemaChange.parseFrom(reader.readBytes()));
  }

  static boolean isRequestKind(int kind) {
    return kind >= ENABLE_FEED_FIELD_NUMBER && kind <= READ_FEED_FIELD_NUMBER;
  }

  /** Writes a field of {@code Request}, and returns the start of its unfinished message. */
  static int beginRequest(WireWriter writer, Request.FeedRequest request) {
    if (request instanceof Request.ReadFeed read) {
      int start = writer.beginMessage(READ_FEED_FIELD_NUMBER);
      writer.writeString(CURSOR_FIELD_NUMBER, read.cursor());
      writer.writeUnlessZero(LIMIT_FIELD_NUMBER, read.limit());
      writer.writeUnlessZero(PARTITION_FIELD_NUMBER, read.partition());
      writer.writeUnlessZero(PARTITION_COUNT_FIELD_NUMBER, read.partitionCount());
      return start;
    }
    return request instanceof Request.EnableFeed enable
        ? beginChange(writer, ENABLE_FEED_FIELD_NUMBER, enable.token())
        : beginChange(writer, DISABLE_FEED_FIELD_NUMBER, ((Request.DisableFeed) request).token());
  }

  private static int beginChange(WireWriter writer, int kind, @Nullable ChangeToken token) {
    int start = writer.beginMessage(kind);
    writer.writeString(CHANGE_TOKEN_FIELD_NUMBER, token == null ? null : token.format());
    return start;
  }

  static Request readRequest(WireReader reader, int kind) throws IOException {
    ChangeToken token = null;
    String cursor = "";
    int limit = 0;
    int partition = 0;
    int partitionCount = 0;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case CHANGE_TOKEN_FIELD_NUMBER -> token = ChangeToken.parse(reader.readToken());
        case CURSOR_FIELD_NUMBER -> cursor = reader.readToken();
        case LIMIT_FIELD_NUMBER -> limit = reader.readInt();
        case PARTITION_FIELD_NUMBER -> partition = reader.readInt();
        case PARTITION_COUNT_FIELD_NUMBER -> partitionCount = reader.readInt();
        default -> throw reader.createUnknownFieldException("the request");
      }
    }
    return switch (kind) {
      case ENABLE_FEED_FIELD_NUMBER -> new Request.EnableFeed(token);
      case DISABLE_FEED_FIELD_NUMBER -> new Request.DisableFeed(token);
      default -> new Request.ReadFeed(cursor, limit, partition, partitionCount);
    };
  }

  static void writePage(WireWriter writer, Result.Feed page) {
    int pageStart = writer.beginMessage(Proto.Result.FEED_PAGE_FIELD_NUMBER);
    for (FeedTransaction transaction : page.transactions()) {
      int start = writer.beginMessage(Proto.FeedPage.TRANSACTIONS_FIELD_NUMBER);
      writer.writeString(ID_FIELD_NUMBER, transaction.id());
      RequestWire.writeOperations(writer, transaction.operations());
      writer.writeVarint(COMMIT_TIME_MS_FIELD_NUMBER, transaction.commitTime().toEpochMilli());
      writer.writeString(POSITION_FIELD_NUMBER, transaction.position());
      writer.writeVarint(CATALOG_VERSION_FIELD_NUMBER, transaction.catalogVersion());
      if (transaction.schemaChange() != null) {
        writer.writeBytes(
            SCHEMA_CHANGE_FIELD_NUMBER,
            SchemaProtos.toProto(transaction.schemaChange()).toByteArray());
      }
      writer.endMessage(start);
    }
    writer.writeString(Proto.FeedPage.CURSOR_FIELD_NUMBER, page.cursor());
    writer.endMessage(pageStart);
  }

  static Result readPage(WireReader reader) throws IOException {
    List<FeedTransaction> transactions = new ArrayList<>();
    String cursor = "";
    OperationReader operationReader = new OperationReader(reader);
    int pageLimit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case Proto.FeedPage.TRANSACTIONS_FIELD_NUMBER -> {
          int limit = reader.beginMessage();
          transactions.add(readTransaction(reader, operationReader));
          reader.endMessage(limit);
        }
        case Proto.FeedPage.CURSOR_FIELD_NUMBER -> cursor = reader.readString();
        default -> reader.skipField();
      }
    }
    reader.endMessage(pageLimit);
    return new Result.Feed(transactions, cursor);
  }

  private static FeedTransaction readTransaction(WireReader reader, OperationReader operationReader)
      throws IOException {
    String id = "";
    List<Operation> operations = new ArrayList<>(4);
    long commitTimeMs = 0;
    String position = "";
    long catalogVersion = 0;
    SchemaChange schemaChange = null;
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case ID_FIELD_NUMBER -> id = reader.readString();
        case OPERATIONS_FIELD_NUMBER -> operations.add(operationReader.read().toPlainOperation());
        case COMMIT_TIME_MS_FIELD_NUMBER -> commitTimeMs = reader.readLong();
        case POSITION_FIELD_NUMBER -> position = reader.readString();
        case CATALOG_VERSION_FIELD_NUMBER -> catalogVersion = reader.readLong();
        case SCHEMA_CHANGE_FIELD_NUMBER -> schemaChange = readSchemaChange(reader);
        default -> reader.skipField();
      }
    }
    return new FeedTransaction(
        id, Instant.ofEpochMilli(commitTimeMs), position, catalogVersion, operations, schemaChange);
  }
}
