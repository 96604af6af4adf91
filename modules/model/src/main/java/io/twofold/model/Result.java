package io.twofold.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one operation returns. */
public sealed interface Result {
  Result NONE = new None();

  /** The result of a write or check, or of reading something absent. */
  record None() implements Result {}

  /** A row with its key columns, in schema order. */
  record Row(Map<String, Value> columns) implements Result {}

  /** A page of a scan. {@code cursor} is null after the last page. */
  record Rows(List<Map<String, Value>> rows, @Nullable String cursor) implements Result {}

  record Document(String json) implements Result {}

  /** A page of a document scan. {@code cursor} is null after the last page. */
  record Documents(List<ScannedDocument> documents, @Nullable String cursor) implements Result {}

  /** A document of a page. {@code json} is null if the document has no value at the scan's path. */
  record ScannedDocument(String key, @Nullable String json) {}

  /** A page of the change feed, and the cursor that follows it. */
  record Feed(List<FeedTransaction> transactions, String cursor) implements Result {}
}
