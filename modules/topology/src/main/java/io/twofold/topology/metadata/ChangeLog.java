package io.twofold.topology.metadata;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The latest administrative changes, by which a resent or delayed one is recognized (R24).
 *
 * @param forgottenVersion the highest version of a change that is no longer listed
 */
public record ChangeLog(long forgottenVersion, List<Entry> entries) implements Message {
  public static final ChangeLog EMPTY = new ChangeLog(0, List.of());
  static final int MAX_ENTRIES = 256;

  /** FencingTokens have their own limit, and do not count against {@link #MAX_ENTRIES}. */
  static final int MAX_FENCES = 4_096;

  /** The request id of an entry for requests that altered nothing. */
  private static final long FLUSH_BARRIER_ID = 0;

  /** The subject of a receipt, which records that a request has written its fence. */
  private static final String RECEIPT_SUBJECT = "";

  /** A change, with the metadata version that it created and the name of what it changed. */
  public record Entry(long requestId, long version, String subject) {
    private boolean isFence() {
      return requestId == FLUSH_BARRIER_ID;
    }

    private boolean isReceipt() {
      return subject.equals(RECEIPT_SUBJECT);
    }
  }

  public Optional<Entry> find(long requestId) {
    return entries.stream()
        .filter(entry -> entry.requestId == requestId && !entry.isReceipt())
        .findAny();
  }

  /** Returns whether the request has either applied its change or written its fence. */
  public boolean containsRequest(long requestId) {
    return entries.stream().anyMatch(entry -> entry.requestId == requestId);
  }

  /**
   * Returns whether {@code other} has a change that this log neither lists nor has forgotten, and
   * so is no ancestor of it.
   */
  public boolean lacksChangeOf(ChangeLog other) {
    return other.entries.stream()
        .filter(entry -> !entry.isFence() && !entry.isReceipt())
        .anyMatch(entry -> entry.version > forgottenVersion && find(entry.requestId).isEmpty());
  }

  public boolean hasChangedSince(long version, ChangeSubject subject) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.version > version && subject.conflictsWith(entry.subject, entry.isFence()));
  }

  Stream<String> streamSubjectsSince(long version) {
    return entries.stream().filter(entry -> entry.version > version).map(Entry::subject);
  }

  public ChangeLog append(Entry entry) {
    List<Entry> appended = new ArrayList<>(entries);
    appended.add(entry);
    return evictOldest(appended);
  }

  /**
   * FencingTokens tokens older than {@code version}. It replaces the previous fences of {@code
   * subjects}.
   */
  ChangeLog appendFences(long version, Set<String> subjects) {
    List<Entry> appended = new ArrayList<>(entries);
    appended.removeIf(entry -> entry.isFence() && subjects.contains(entry.subject));
    subjects.forEach(subject -> appended.add(new Entry(FLUSH_BARRIER_ID, version, subject)));
    return evictOldest(appended);
  }

  ChangeLog appendReceipts(long version, List<Long> requestIds) {
    List<Entry> appended = new ArrayList<>(entries);
    requestIds.forEach(requestId -> appended.add(new Entry(requestId, version, RECEIPT_SUBJECT)));
    return evictOldest(appended);
  }

  /** Applies the limits, and removes the fences that only expired tokens precede. */
  private ChangeLog evictOldest(List<Entry> appended) {
    List<Entry> retained = new ArrayList<>();
    long forgotten = forgottenVersion;
    int fenceCount = 0;
    int changeCount = 0;
    int receiptCount = 0;
    for (Entry entry : appended.reversed()) {
      if (entry.isReceipt()) {
        // Without its receipt a copy only fences again, so the eviction expires no token.
        if (++receiptCount <= MAX_ENTRIES) {
          retained.add(entry);
        }
        continue;
      }
      boolean isRetained =
          entry.isFence()
              ? ++fenceCount <= MAX_FENCES && entry.version > forgotten
              : ++changeCount <= MAX_ENTRIES;
      if (isRetained) {
        retained.add(entry);
      } else {
        forgotten = Math.max(forgotten, entry.version);
      }
    }
    return new ChangeLog(forgotten, List.copyOf(retained.reversed()));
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
