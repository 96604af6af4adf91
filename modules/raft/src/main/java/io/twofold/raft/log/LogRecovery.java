package io.twofold.raft.log;

import io.twofold.raft.log.migration.LogSample;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log at start-up (R19).
 *
 * <p>Frames are replayed until one is incomplete. At most one frame is ever unsynced, so what
 * follows decides: a header with a higher number means that synced data is damaged, and anything
 * else is the torn last write, which is dropped.
 */
final class LogRecovery {
  /**
   * The recovered log.
   *
   * @param spares the segments after the active one
   */
  record Result(
      long logId,
      SegmentChain chain,
      List<Segment> spares,
      Map<Integer, StoredGroup> groups,
      long nextFrameNumber,
      boolean provenIntact,
      boolean isBehindSyncMarker) {}

  private final long logId;
  private final SegmentChain chain = new SegmentChain();
  private final List<Segment> spares = new ArrayList<>();
  private final Map<Integer, StoredGroup> groups = new TreeMap<>();

  /** Holds one segment at a time. A new array for each would make a restart touch gigabytes. */
  private byte[] content = new byte[0];

  private long nextFrameNumber = 1;
  private long lastRunId;

  private LogRecovery(long logId) {
    this.logId = logId;
  }

  static Result recover(NodeRuntime runtime, long newLogId, Redundancy redundancy)
      throws IOException {
    Disk disk = runtime.disk();
    LogRecovery recovery =
        new LogRecovery(LogIdentity.loadOrCreate(disk, runtime.nodeId(), newLogId));
    List<Long> sequences = Segment.listSequences(disk);
    List<Segment> segments = new ArrayList<>();
    try {
      for (long sequence : sequences.isEmpty() ? List.of(1L) : sequences) {
        segments.add(Segment.open(disk, sequence));
      }
      recovery.replaySegments(segments);
      recovery.checkNothingSyncedIsMissing();
      recovery.checkDroppedFrameIsUnsynced(runtime.syncMarker(), redundancy);
      if (redundancy == Redundancy.ONLY_COPY) {
        recovery.checkSealFile(disk);
      }
      // After a process crash, what was just read may be in the page cache alone.
      recovery.chain.getActive().file().sync();
      disk.syncDirectory(Segment.DIRECTORY);
    } catch (IOException e) {
      for (Segment segment : segments) {
        segment.file().close();
      }
      throw e;
    }
    return recovery.finish(runtime.syncMarker());
  }

  /** Implements {@link SharedLog#isSupersededLegacyLog}. */
  static boolean isSupersededLegacyLog(NodeRuntime runtime) throws IOException {
    OptionalLong runId = SyncedState.findLegacyRunId(runtime.syncMarker());
    return runId.isPresent()
        && LogIdentity.isLegacy(runtime.disk(), runtime.nodeId())
        && !Segment.listSequences(runtime.disk()).isEmpty()
        && inspectLog(runtime, log -> log.lastRunId != runId.getAsLong());
  }

  /**
   * Implements {@link SharedLog#isProvenIntact}. A run in which no group recovered proves nothing.
   */
  static boolean isProvenIntact(NodeRuntime runtime) throws IOException {
    return runtime.syncMarker().read() != null
        && !Segment.listSequences(runtime.disk()).isEmpty()
        && inspectLog(
            runtime,
            log ->
                log.isProvenBy(runtime.syncMarker())
                    && log.groups.values().stream().anyMatch(group -> group.recovered));
  }

  /** Implements {@link SharedLog#readSamples}. */
  static Map<Integer, LogSample> readSamples(NodeRuntime runtime) throws IOException {
    Map<Integer, LogSample> samples = new TreeMap<>();
    if (Segment.listSequences(runtime.disk()).isEmpty()) {
      return samples;
    }
    return inspectLog(
        runtime,
        log -> {
          for (Map.Entry<Integer, StoredGroup> group : log.groups.entrySet()) {
            samples.put(
                group.getKey(), readSample(group.getKey(), group.getValue().entries, log.chain));
          }
          return samples;
        });
  }

  private interface Inspection<T> {
    T apply(LogRecovery log) throws IOException;
  }

  /** Replays a log that has segments, and writes nothing. */
  private static <T> T inspectLog(NodeRuntime runtime, Inspection<T> inspection)
      throws IOException {
    LogRecovery recovery = new LogRecovery(LogIdentity.loadId(runtime.disk(), runtime.nodeId()));
    List<Segment> segments = new ArrayList<>();
    try {
      for (long sequence : Segment.listSequences(runtime.disk())) {
        segments.add(Segment.open(runtime.disk(), sequence));
      }
      recovery.replaySegments(segments);
      return inspection.apply(recovery);
    } finally {
      for (Segment segment : segments) {
        segment.file().close();
      }
    }
  }

  private void replaySegments(List<Segment> segments) throws IOException {
    Segment oldest = segments.getFirst();
    FrameHeader first = FrameHeader.parse(oldest.read(0, FrameHeader.SIZE), 0, logId);
    if (first != null && oldest.sequence() > 1) {
      nextFrameNumber = first.number();
    }
    chain.activate(oldest);
    replayFrames(oldest);
    for (Segment segment : segments.subList(1, segments.size())) {
      if (spares.isEmpty() && chain.getActiveOffset() > 0 && startsWithNextFrame(segment)) {
        chain.activate(segment);
        replayFrames(segment);
      } else {
        spares.add(segment);
      }
    }
  }

  private boolean startsWithNextFrame(Segment segment) throws IOException {
    FrameHeader header = FrameHeader.parse(segment.read(0, FrameHeader.SIZE), 0, logId);
    return header != null
        && header.number() == nextFrameNumber
        && header.hasValidBody(segment.read(0, FrameHeader.SIZE + header.bodyLength()), 0);
  }

  private void replayFrames(Segment segment) throws IOException {
    readContent(segment);
    while (true) {
      int offset = (int) chain.getActiveOffset();
      FrameHeader header = FrameHeader.parse(content, offset, logId);
      if (header == null
          || header.number() != nextFrameNumber
          || header.bodyLength() > segment.capacity() - offset - FrameHeader.SIZE
          || !header.hasValidBody(content, offset)) {
        return;
      }
      long segmentPosition = chain.getEndPosition() - offset;
      ByteReader body = new ByteReader(content, offset + FrameHeader.SIZE, header.bodyLength());
      while (body.hasRemaining()) {
        int start = body.position();
        LogRecord logRecord = LogRecord.decodeForIndex(body);
        replayRecord(logRecord, segmentPosition + start, body.position() - start);
      }
      chain.advance(FrameHeader.SIZE + header.bodyLength());
      lastRunId = header.runId();
      nextFrameNumber++;
    }
  }

  private void replayRecord(LogRecord logRecord, long position, int size) {
    switch (logRecord) {
      case LogRecord.Append(int groupId, LogEntry entry) ->
          getOrCreateGroup(groupId).replay(entry, position, size);
      case LogRecord.Copy(int groupId, LogEntry entry) ->
          getOrCreateGroup(groupId).replayCopy(entry, position, size);
      case LogRecord.AdoptCopies(int groupId) -> getOrCreateGroup(groupId).adoptCopies();
      case LogRecord.State state -> getOrCreateGroup(state.groupId()).replay(state);
      case LogRecord.Remove(int groupId) -> groups.remove(groupId);
      case LogRecord.Start(boolean provenIntact) -> applyProof(provenIntact);
    }
  }

  private StoredGroup getOrCreateGroup(int groupId) {
    return groups.computeIfAbsent(groupId, _ -> new StoredGroup());
  }

  private void applyProof(boolean provenIntact) {
    groups.values().forEach(group -> group.recovered &= provenIntact);
  }

  private void checkNothingSyncedIsMissing() throws IOException {
    checkNoLaterFrame(chain.getActive(), (int) chain.getActiveOffset());
    for (Segment spare : spares) {
      checkNoLaterFrame(spare, 0);
    }
    for (Map.Entry<Integer, StoredGroup> group : groups.entrySet()) {
      if (!group.getValue().isComplete()) {
        throw new LogDamagedException(
            "records of group %d before %s are missing"
                .formatted(group.getKey(), chain.getOldest().path()));
      }
    }
  }

  /**
   * Without a seal, only the sync marker tells damage from a torn write. A log that ends early with
   * no such frame may be an older copy, which peers bring up to date if there are any.
   */
  private void checkDroppedFrameIsUnsynced(SyncMarker syncMarker, Redundancy redundancy)
      throws IOException {
    Segment segment = chain.getActive();
    FrameHeader header =
        FrameHeader.parse(segment.read(chain.getActiveOffset(), FrameHeader.SIZE), 0, logId);
    boolean isSynced =
        (header != null && header.bodyLength() > 0 && header.number() == nextFrameNumber)
            ? SyncedState.isSynced(header.runId(), nextFrameNumber, syncMarker)
            : (redundancy == Redundancy.ONLY_COPY
                && SyncedState.isSynced(lastRunId, nextFrameNumber, syncMarker));
    if (isSynced) {
      throw new LogDamagedException(
          "frame %d of %s is unreadable, but the witness shows that it was synced"
              .formatted(nextFrameNumber, segment.path()));
    }
  }

  private void checkNoLaterFrame(Segment segment, int fromOffset) throws IOException {
    readContent(segment);
    String path = segment.path();
    for (int offset = fromOffset; offset < content.length; offset++) {
      checkHeaderIsNotLater(FrameHeader.parse(content, offset, logId), path);
    }
  }

  /** The file is empty if an earlier release wrote the log, and invalid if its write was torn. */
  private void checkSealFile(Disk disk) throws IOException {
    byte[] seal = new byte[FrameHeader.SIZE];
    try (DiskFile file = disk.open(Redundancy.SEAL_PATH)) {
      file.read(0, ByteBuffer.wrap(seal));
    }
    checkHeaderIsNotLater(FrameHeader.parse(seal, 0, logId), Redundancy.SEAL_PATH);
  }

  private void checkHeaderIsNotLater(@Nullable FrameHeader header, String path)
      throws LogDamagedException {
    if (header != null && header.number() > nextFrameNumber) {
      throw new LogDamagedException(
          "frame %d after offset %d of %s is unreadable, but frame %d in %s shows that it was synced"
              .formatted(
                  nextFrameNumber,
                  chain.getActiveOffset(),
                  chain.getActive().path(),
                  header.number(),
                  path));
    }
  }

  private boolean isProvenBy(SyncMarker syncMarker) {
    return new SyncedState(lastRunId, nextFrameNumber - 1, chain.getOldest().sequence())
        .isProvenBy(syncMarker);
  }

  private Result finish(SyncMarker syncMarker) {
    boolean provenIntact = isProvenBy(syncMarker);
    applyProof(provenIntact);
    return new Result(
        logId,
        chain,
        spares,
        groups,
        nextFrameNumber,
        provenIntact,
        SyncedState.readFrameNumber(syncMarker) >= nextFrameNumber);
  }

  private void readContent(Segment segment) throws IOException {
    int length = Math.toIntExact(segment.capacity());
    if (content.length < length) {
      content = new byte[Math.addExact(length, length / 8)];
    }
    segment.file().read(0, ByteBuffer.wrap(content, 0, length));
    Arrays.fill(content, length, content.length, (byte) 0);
  }

  private static LogSample readSample(int groupId, EntryIndex entries, SegmentChain chain)
      throws IOException {
    return LogSample.read(
        entries.getLastIndex(),
        entries::contains,
        index ->
            chain.readEntry(groupId, index, entries.getPosition(index), entries.getSize(index)));
  }
}
