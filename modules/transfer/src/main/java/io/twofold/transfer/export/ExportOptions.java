package io.twofold.transfer.export;

import io.twofold.model.StoreName;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every partition of an export must agree on.
 *
 * @param time null for the latest point, or for {@code pointNumber}
 * @param stores empty for all tables and collections
 * @param since omits the documents that were last written earlier
 */
public record ExportOptions(
    @Nullable Instant time,
    @Nullable Long pointNumber,
    List<StoreName> stores,
    @Nullable Instant since,
    Format format,
    TimestampType timestamps) {
  /** The format of the data files. */
  public enum Format {
    PARQUET,
    JSONL
  }

  /** The Parquet type of a timestamp column. Nanoseconds would end in the year 2262. */
  public enum TimestampType {
    MICROSECONDS,
    STRING
  }

  public ExportOptions {
    stores = stores.stream().distinct().sorted(Comparator.comparing(StoreName::toString)).toList();
  }

  /** Returns a text that is equal for equal options. */
  String describe() {
    return "time %s, point %s, stores %s, since %s, format %s, timestamps %s"
        .formatted(time, pointNumber, stores, since, format, timestamps);
  }
}
