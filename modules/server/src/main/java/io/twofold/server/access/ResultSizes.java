package io.twofold.server.access;

import io.netty.buffer.ByteBufUtil;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.util.Map;

/** Estimates the encoded size of results. */
public final class ResultSizes {
  private static final int FRAMING_BYTES_PER_COLUMN = 16;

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
      case Result.Row row -> estimateByteCount(row.columns());
      case Result.Rows page ->
          page.rows().stream().mapToLong(ResultSizes::estimateByteCount).sum()
              + (page.cursor() == null ? 0 : page.cursor().length());
      case Result.Documents page ->
          page.documents().stream().mapToLong(ResultSizes::estimateByteCount).sum()
              + (page.cursor() == null ? 0 : page.cursor().length());
      case Result.Document document -> ByteBufUtil.utf8Bytes(document.json());
    };
  }

  private static long estimateByteCount(Map<String, Value> row) {
    long byteCount = 0;
    for (Map.Entry<String, Value> column : row.entrySet()) {
      byteCount +=
          FRAMING_BYTES_PER_COLUMN
              + column.getKey().length()
              + switch (column.getValue()) {
                case Value.Text text -> ByteBufUtil.utf8Bytes(text.value());
                case Value.Bytes bytes -> bytes.value().length;
                default -> 0;
              };
    }
    return byteCount;
  }

  private static long estimateByteCount(Result.ScannedDocument document) {
    return (long) FRAMING_BYTES_PER_COLUMN
        + ByteBufUtil.utf8Bytes(document.key())
        + (document.json() == null ? 0 : ByteBufUtil.utf8Bytes(document.json()));
  }
}
