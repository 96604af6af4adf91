package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.mongodb.bson.BinaryBsonSource;
import io.twofold.mongodb.bson.BsonSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Predicate;
import org.bson.BsonBinaryReader;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Measures the keys that an index would have for one value. */
final class IndexKeySummary implements BsonSink {
  /** The length of the path of each open container. */
  private final LongArrayList containerPathBytes = new LongArrayList();

  private long pathBytes;
  private long totalPathBytes;
  private boolean isContainerEmpty;
  private boolean hasSymbol;

  private IndexKeySummary() {}

  /** Summarizes the top-level fields of {@code document} for which {@code isCovered} holds. */
  static IndexKeySummary summarizeFields(RawBsonDocument document, Predicate<String> isCovered) {
    IndexKeySummary summary = new IndexKeySummary();
    try (BsonBinaryReader reader = BinaryBsonSource.openReader(document)) {
      BinaryBsonSource.streamValue(reader, name -> isCovered.test(name) ? name : null, summary);
    }
    return summary;
  }

  /** Returns the total length of the paths of all leaves, which include empty containers. */
  long getTotalPathBytes() {
    return totalPathBytes;
  }

  boolean hasSymbol() {
    return hasSymbol;
  }

  @Override
  public void writeValue(BsonValue value) {
    if (!tryExpandContainer(value)) {
      hasSymbol |= value.isSymbol();
      endValue(true);
    }
  }

  @Override
  public void startObject() {
    containerPathBytes.push(pathBytes);
    isContainerEmpty = true;
  }

  @Override
  public void writeName(String name) {
    pathBytes += 1 + name.getBytes(UTF_8).length;
  }

  @Override
  public void endObject() {
    containerPathBytes.popLong();
    endValue(isContainerEmpty);
  }

  @Override
  public void startArray() {
    startObject();
  }

  @Override
  public void endArray() {
    endObject();
  }

  private void endValue(boolean isLeaf) {
    totalPathBytes += isLeaf ? pathBytes : 0;
    pathBytes = containerPathBytes.isEmpty() ? 0 : containerPathBytes.topLong();
    isContainerEmpty = false;
  }
}
