package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.mongodb.bson.BinaryBsonSource;
import io.twofold.mongodb.bson.BsonSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Measures the keys that an index would have for one value. */
final class IndexKeySummary implements BsonSink {
  /** Limits the memory and the time of one normalization. */
  private static final int CHUNK_LENGTH = 128;

  /** The name of the current member of each open object. */
  private final List<String> path = new ArrayList<>();

  /** The length of the path of each open container. */
  private final LongArrayList containerPathBytes = new LongArrayList();

  private final Predicate<List<String>> isCovered;
  private final boolean measuresStrings;
  private long decomposedBytes;
  private long pathBytes;
  private long totalPathBytes;
  private boolean isContainerEmpty;
  private boolean hasSymbol;

  private IndexKeySummary(Predicate<List<String>> isCovered, boolean measuresStrings) {
    this.isCovered = isCovered;
    this.measuresStrings = measuresStrings;
  }

  /**
   * Summarizes the paths of {@code document} for which {@code isCovered} holds. Strings and symbols
   * count anywhere in a covered top-level field, since a key can hold a whole nested array.
   */
  static IndexKeySummary summarizeFields(
      RawBsonDocument document, Predicate<List<String>> isCovered, boolean measuresStrings) {
    IndexKeySummary summary = new IndexKeySummary(isCovered, measuresStrings);
    BinaryBsonSource.streamObject(
        document, name -> isCovered.test(List.of(name)) ? name : null, summary);
    return summary;
  }

  void addSummary(IndexKeySummary other) {
    decomposedBytes += other.decomposedBytes;
    totalPathBytes += other.totalPathBytes;
    hasSymbol |= other.hasSymbol;
  }

  /** Returns the total length of the paths of all leaves, which include empty containers. */
  long getTotalPathBytes() {
    return totalPathBytes;
  }

  /** Returns the size of all strings in NFKD and UTF-8, or 0 without {@code measuresStrings}. */
  long getDecomposedBytes() {
    return decomposedBytes;
  }

  boolean hasSymbol() {
    return hasSymbol;
  }

  @Override
  public void writeValue(BsonValue value) {
    if (!tryExpandContainer(value)) {
      hasSymbol |= value.isSymbol();
      if (measuresStrings && value.isString()) {
        measureString(value.asString().getValue());
      }
      endValue(true);
    }
  }

  @Override
  public void startObject() {
    path.add("");
    startContainer();
  }

  @Override
  public void writeName(String name) {
    path.set(path.size() - 1, name);
    pathBytes += 1 + name.getBytes(UTF_8).length;
  }

  @Override
  public void endObject() {
    path.removeLast();
    endContainer();
  }

  @Override
  public void startArray() {
    startContainer();
  }

  @Override
  public void endArray() {
    endContainer();
  }

  private void measureString(String text) {
    for (int offset = 0; offset < text.length(); offset += CHUNK_LENGTH) {
      String chunk = text.substring(offset, Math.min(offset + CHUNK_LENGTH, text.length()));
      decomposedBytes += Normalizer.normalize(chunk, Normalizer.Form.NFKD).getBytes(UTF_8).length;
    }
  }

  private void startContainer() {
    containerPathBytes.push(pathBytes);
    isContainerEmpty = true;
  }

  private void endContainer() {
    containerPathBytes.popLong();
    endValue(isContainerEmpty);
  }

  private void endValue(boolean isLeaf) {
    totalPathBytes += isLeaf && isCovered.test(path) ? pathBytes : 0;
    pathBytes = containerPathBytes.isEmpty() ? 0 : containerPathBytes.topLong();
    isContainerEmpty = false;
  }
}
