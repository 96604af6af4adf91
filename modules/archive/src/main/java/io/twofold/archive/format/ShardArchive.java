package io.twofold.archive.format;

import io.twofold.objectstore.ObjectStore;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The bases and the log of one shard in an {@link Archive}. Thread-safe. */
public final class ShardArchive {
  private static final int SEGMENT_LEAF_DIGIT_COUNT = 5;
  private static final int COPY_BUFFER_BYTES = 256 << 10;

  /** Bounds the encoding of an entry's term and length. */
  private static final int ENTRY_OVERHEAD_BYTES = 12;

  private static final int ENVELOPE_BYTES = 512;
  private static final Pattern PART_KEY = Pattern.compile("[0-9a-f-]{36}");

  /** Receives the mutation batches of a log. */
  public interface CommandHandler {
    void applyCommand(LogPosition position, byte[] command) throws IOException;
  }

  private final ObjectStore store;
  private final String directory;

  ShardArchive(ObjectStore store, String directory) {
    this.store = store;
    this.directory = directory;
  }

  public List<Long> listBaseNumbers() throws IOException {
    return NumberedObjects.listNumbers(store, directory + "/bases");
  }

  public String getBaseName(long number) {
    return directory + "/bases/" + NumberedObjects.formatNumber(number);
  }

  public Base readBase(long number) throws IOException {
    return ObjectCodec.readObject(store, getBaseName(number), Base::decode);
  }

  /** Returns null if the base is missing or damaged. */
  public @Nullable Base findBase(long number) throws IOException {
    try {
      return readBase(number);
    } catch (DamagedArchiveException _) {
      return null;
    }
  }

  /** Stores a base, unless another uploader has taken its number. */
  public void putBase(Base base) throws IOException {
    String name = getBaseName(base.summary().number());
    store.putObjectIfAbsent(name, ObjectCodec.encodeObject(name, base).toByteArray());
  }

  /** Returns the keys of the parts that were uploaded for a base, finished or not. */
  public List<String> listPartKeys(long baseNumber) throws IOException {
    return store.listChildren(getPartDirectory(baseNumber)).stream()
        .filter(PART_KEY.asMatchPredicate())
        .toList();
  }

  public void putPart(Base.Part part, ObjectStore.Content content) throws IOException {
    store.putObject(getPartName(part), part.byteCount(), content);
  }

  /** Copies a part to {@code output}, and then throws if it was damaged. */
  public void copyPart(Base.Part part, OutputStream output) throws IOException {
    String name = getPartName(part);
    try (InputStream input = ObjectCodec.openObject(store, name)) {
      if (copyBytes(input, part.byteCount(), output) != part.checksum() || input.read() >= 0) {
        throw DamagedArchiveException.ofDamaged(name, "its checksum does not match");
      }
    }
  }

  /** Copies up to {@code maxBytes}, and returns their {@link Base.Part#checksum}. */
  public static int copyBytes(InputStream input, long maxBytes, OutputStream output)
      throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[Math.clamp(maxBytes, 1, COPY_BUFFER_BYTES)];
    for (long remaining = maxBytes; remaining > 0; ) {
      int length = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, remaining));
      checksum.update(buffer, 0, length);
      output.write(buffer, 0, length);
      remaining = length == 0 ? 0 : remaining - length;
    }
    return (int) checksum.getValue();
  }

  /** Stores a segment and returns its size, unless one of another history has its name (B3). */
  public OptionalInt putSegment(long chainId, LogSegment segment) throws IOException {
    String name = getChain(chainId).getName(segment.getLastIndex(), segment.previous().index());
    ByteWriter writer =
        new ByteWriter(
            ENVELOPE_BYTES
                + segment.countCommandBytes()
                + ENTRY_OVERHEAD_BYTES * segment.entries().size());
    ObjectCodec.encodeObject(name, segment, writer);
    if (!store.putObjectIfAbsent(name, writer.toByteArray())) {
      try {
        long lastIndex = segment.getLastIndex();
        if (LogReader.readSegment(store, name).computeDigest(lastIndex)
            != segment.computeDigest(lastIndex)) {
          return OptionalInt.empty();
        }
      } catch (DamagedArchiveException _) {
        store.putObject(name, writer);
      }
    }
    return OptionalInt.of(writer.size());
  }

  /**
   * Passes on each command after {@code start} up to {@code end} once, although segments may
   * overlap (B5). Throws if an entry is missing or belongs to another history (B3).
   */
  public void readLog(LogPosition start, ChainEnd end, CommandHandler handler) throws IOException {
    new LogReader(store, getChain(end.chainId()), start, end, handler).readCommands();
  }

  /**
   * Throws if a segment after {@code start} up to {@code end} is missing. Usually one covers the
   * range, which saves listing a directory of up to 100,000.
   */
  public void requireSegments(LogPosition start, ChainEnd end) throws IOException {
    NumberedObjects chain = getChain(end.chainId());
    if (start.index() < end.getIndex()
        && !store.hasObject(chain.getName(end.getIndex(), start.index()))) {
      new LogReader(store, chain, start, end, (_, _) -> {}).chooseSegments();
    }
  }

  /** Returns whether the store has the parts that were uploaded for {@code base} itself. */
  public boolean hasNewParts(Base base) throws IOException {
    long number = base.summary().number();
    Set<String> keys = Set.copyOf(listPartKeys(number));
    return base.listParts().stream()
        .allMatch(part -> part.baseNumber() != number || keys.contains(part.key()));
  }

  /** Deletes what no point with {@code first} or a later state needs, the parts last (B7). */
  public void deleteObjectsBefore(RestorePoint.ShardState first) throws IOException {
    Base base = readBase(first.baseNumber());
    for (long chainId : NumberedObjects.listNumbers(store, directory + "/log")) {
      if (chainId < first.end().chainId()) {
        getChain(chainId).deleteBelow(Long.MAX_VALUE);
      }
    }
    getChain(first.end().chainId()).deleteBelow(base.summary().position().index() + 1);
    store.deleteObjects(
        listBaseNumbers().stream()
            .filter(number -> number < first.baseNumber())
            .map(this::getBaseName)
            .toList());
    // A later base has only its own parts and those of its predecessor.
    Set<String> referencedNames =
        base.listParts().stream().map(this::getPartName).collect(Collectors.toSet());
    for (long number : NumberedObjects.listNumbers(store, directory + "/parts")) {
      if (number <= first.baseNumber()) {
        store.deleteObjects(
            listPartKeys(number).stream()
                .map(key -> getPartDirectory(number) + "/" + key)
                .filter(name -> !referencedNames.contains(name))
                .toList());
      }
    }
  }

  private NumberedObjects getChain(long chainId) {
    return new NumberedObjects(
        store,
        directory + "/log/" + NumberedObjects.formatNumber(chainId),
        SEGMENT_LEAF_DIGIT_COUNT);
  }

  private String getPartDirectory(long baseNumber) {
    return directory + "/parts/" + NumberedObjects.formatNumber(baseNumber);
  }

  private String getPartName(Base.Part part) {
    return getPartDirectory(part.baseNumber()) + "/" + part.key();
  }
}
