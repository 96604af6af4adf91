package io.twofold.simulator;

import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.Invariants;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** An object store in memory, with injectable faults. All URLs lead to it. Single-threaded. */
public final class SimulatedObjectStore implements ObjectStore {
  /** How the store answers. */
  public enum Condition {
    HEALTHY,
    UNREACHABLE,
    /** Writes fail. */
    FULL,
    /** Some calls fail, before or after they have taken effect, and some ranges are wrong. */
    FLAKY
  }

  private static final int FLAKY_PERCENT = 5;

  private final RandomGenerator random;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private Condition condition = Condition.HEALTHY;
  private Predicate<String> failsWrite = _ -> false;
  private Predicate<String> damagesWrite = _ -> false;
  private long rangeReadCount;

  public SimulatedObjectStore(RandomGenerator random) {
    this.random = random;
  }

  public void setCondition(Condition condition) {
    this.condition = condition;
  }

  /** Makes the writes of the names that {@code filter} accepts fail. */
  public void failWrites(Predicate<String> filter) {
    failsWrite = filter;
  }

  /** Makes the writes of the names that {@code filter} accepts succeed with a wrong last byte. */
  public void damageWrites(Predicate<String> filter) {
    damagesWrite = filter;
  }

  /** Returns the objects by name, which a test may damage. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  @Override
  public void putObject(String name, long byteCount, ObjectStore.Content content)
      throws IOException {
    try (InputStream input = content.openStream()) {
      byte[] bytes = input.readNBytes(Math.toIntExact(byteCount));
      if (damagesWrite.test(name)) {
        bytes[bytes.length - 1] ^= 1;
      }
      putObjectIfAbsent(name, bytes);
      Invariants.check(Arrays.equals(objects.get(name), bytes), "an object never changes (B3)");
    }
  }

  @Override
  public boolean putObjectIfAbsent(String name, byte[] bytes) throws IOException {
    injectFailure();
    if (condition == Condition.FULL || failsWrite.test(name)) {
      throw new IOException("the object store is full");
    }
    boolean isCreated = objects.putIfAbsent(name, bytes) == null;
    injectFailure();
    return isCreated;
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    injectFailure();
    byte[] bytes = objects.get(name);
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return new ByteArrayInputStream(bytes);
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    rangeReadCount++;
    try (InputStream input = openObject(name)) {
      input.skipNBytes(offset);
      byte[] bytes = input.readNBytes(length);
      if (bytes.length < length) {
        throw new EOFException(name + " ends before offset " + (offset + length));
      }
      if (condition == Condition.FLAKY && random.nextInt(100) < FLAKY_PERCENT) {
        bytes[random.nextInt(length)] ^= 1;
      }
      return bytes;
    }
  }

  public long getRangeReadCount() {
    return rangeReadCount;
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    injectFailure();
    return objects.containsKey(name);
  }

  @Override
  public List<String> listChildren(String directory) throws IOException {
    injectFailure();
    // '0' follows '/'.
    return objects.subMap(directory + "/", directory + "0").keySet().stream()
        .map(name -> name.substring(directory.length() + 1).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    for (String name : names) {
      injectFailure();
      objects.remove(name);
    }
  }

  private void injectFailure() throws IOException {
    if (condition == Condition.UNREACHABLE
        || (condition == Condition.FLAKY && random.nextInt(100) < FLAKY_PERCENT)) {
      throw new IOException("the object store is unreachable");
    }
  }
}
