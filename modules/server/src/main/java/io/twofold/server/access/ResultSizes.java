package io.twofold.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.twofold.api.SchemaProtos;
import io.twofold.api.wire.FeedWire;
import io.twofold.model.ColumnType;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.util.Map;

/** Estimates the encoded size of results. */
public final class ResultSizes {
  private static final int FRAMING_BYTES_PER_COLUMN = 16;
  private static final int UUID_TEXT_BYTES = 36;
  private static final int MAX_COPIED_CHARS = 64 << 10;

  private ResultSizes() {}

  /** Returns 0 for a reply that carries no data. */
  public static long estimateByteCount(Reply reply) {
    long byteCount = 0;
    for (int index = 0; index < reply.results().size(); index++) {
      byteCount += estimateByteCount(reply.results().get(index));
    }
    return byteCount;
  }

  private static long estimateByteCount(Result result) {
    return switch (result) {
      case Result.None _ -> 0;
      case Result.Feed page ->
          page.transactions().stream().mapToLong(ResultSizes::estimateByteCount).sum();
      case Result.Row row -> estimateByteCount(row.columns());
      case Result.Rows page ->
          page.rows().stream().mapToLong(ResultSizes::estimateByteCount).sum()
              + (page.cursor() == null ? 0 : page.cursor().length());
      case Result.Documents page ->
          page.documents().stream().mapToLong(ResultSizes::estimateByteCount).sum()
              + (page.cursor() == null ? 0 : page.cursor().length());
      case Result.Document document -> countUtf8Bytes(document.json());
    };
  }

  private static long estimateByteCount(Map<String, Value> row) {
    long byteCount = 0;
    for (Map.Entry<String, Value> column : row.entrySet()) {
      byteCount +=
          FRAMING_BYTES_PER_COLUMN
              + column.getKey().length()
              + switch (column.getValue()) {
                case Value.Text text -> countUtf8Bytes(text.value());
                case Value.Bytes bytes -> bytes.value().length;
                case Value.Uuid _ -> UUID_TEXT_BYTES;
                case Value.Decimal _ -> ColumnType.DECIMAL.getMaxExpansionBytes();
                case Value.Date _ -> ColumnType.DATE.getMaxExpansionBytes();
                case Value.Timestamp _ -> ColumnType.TIMESTAMP.getMaxExpansionBytes();
                default -> 0;
              };
    }
    return byteCount;
  }

  private static long estimateByteCount(Result.ScannedDocument document) {
    return (long) FRAMING_BYTES_PER_COLUMN
        + countUtf8Bytes(document.key())
        + (document.json() == null ? 0 : countUtf8Bytes(document.json()));
  }

  private static long estimateByteCount(FeedTransaction transaction) {
    long byteCount = 3L * FRAMING_BYTES_PER_COLUMN + transaction.id().length();
    if (transaction.schemaChange() != null) {
      byteCount += SchemaProtos.toProto(transaction.schemaChange()).getSerializedSize();
    }
    return byteCount + FeedWire.countOperationBytes(transaction.operations());
  }

  /** The JDK's encoder is vectorized for ASCII, but makes a copy. */
  private static int countUtf8Bytes(String text) {
    return text.length() <= MAX_COPIED_CHARS
        ? text.getBytes(UTF_8).length
        : ByteBufUtil.utf8Bytes(text);
  }
}
