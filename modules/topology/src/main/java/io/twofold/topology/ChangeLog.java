package io.twofold.topology;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The latest administrative changes, by which a resent or delayed one is recognized (R24).
 *
 * @param forgottenVersion the highest version of a change that is no longer listed
 */
public record ChangeLog(long forgottenVersion, List<Entry> entries) implements Message {
  public static final ChangeLog EMPTY = new ChangeLog(0, List.of());
  private static final int MAX_ENTRIES = 256;

  /** The request id of an entry for requests that altered nothing. */
  private static final long FENCE_REQUEST_ID = 0;

  /** A change, with the metadata version that it created and the name of what it changed. */
  public record Entry(long requestId, long version, String subject) {}

  Optional<Entry> find(long requestId) {
    return entries.stream().filter(entry -> entry.requestId == requestId).findAny();
  }

  boolean hasChangedSince(long version, String subject) {
    return entries.stream()
        .anyMatch(entry -> entry.version > version && entry.subject.equals(subject));
  }

  ChangeLog append(Entry entry) {
    List<Entry> appended = new ArrayList<>(entries);
    appended.add(entry);
    long forgotten =
        appended.size() > MAX_ENTRIES ? appended.removeFirst().version : forgottenVersion;
    return new ChangeLog(forgotten, List.copyOf(appended));
  }

  /**
   * Fences tokens older than {@code version}. It replaces the previous fence of {@code subject}.
   */
  ChangeLog appendFence(long version, String subject) {
    List<Entry> retained = new ArrayList<>(entries);
    retained.removeIf(
        entry -> entry.requestId == FENCE_REQUEST_ID && entry.subject.equals(subject));
    return new ChangeLog(forgottenVersion, retained)
        .append(new Entry(FENCE_REQUEST_ID, version, subject));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(forgottenVersion)
        .writeList(
            entries,
            (entry, output) ->
                output
                    .writeLong(entry.requestId)
                    .writeVarint(entry.version)
                    .writeString(entry.subject));
  }

  static ChangeLog decode(ByteReader reader) {
    return new ChangeLog(
        reader.readVarint(),
        reader.readList(
            input -> new Entry(input.readLong(), input.readVarint(), input.readString())));
  }
}
