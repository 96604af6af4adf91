package io.twofold.raft.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.raft.log.migration.LogSample;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.NodeRuntime;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R19: damage to synced data is reported, never silently truncated. */
class LogDamageTest {
  private static final int ENTRY_COUNT = 12;
  private static final int PAYLOAD_SIZE = 300;
  private static final long LOG_ID = 42;

  private final LogFixture fixture = new LogFixture(1);
  private final SimulatedNode node = fixture.node;

  @Test
  void reportsOrSurvivesAFlippedBitAtAnyByteOfAnyFile() throws IOException {
    fixture.appendAndSync(1, ENTRY_COUNT, PAYLOAD_SIZE);
    node.crash(CrashMode.PROCESS_KILL);
    SimulatedDisk.Image image = node.disk().takeImage();
    int reportedCount = 0;

    for (String name : node.disk().list(Segment.DIRECTORY)) {
      String path = Segment.DIRECTORY + "/" + name;
      for (int position = 0; position < node.disk().open(path).size(); position++) {
        node.disk().flipBit(path, position);
        node.start();
        if (fixture.openFailure == null) {
          assertThat(fixture.readAll(1)).as("%s at %d", path, position).hasSize(ENTRY_COUNT);
        } else {
          assertThat(fixture.openFailure).isInstanceOf(LogDamagedException.class);
          reportedCount++;
        }
        node.crash(CrashMode.POWER_LOSS);
        node.disk().restoreImage(image);
      }
    }

    assertThat(reportedCount).isGreaterThan(ENTRY_COUNT * PAYLOAD_SIZE);
  }

  @Test
  void reportsDamageToTheUnsealedLastFrameOfABusyLog() throws IOException {
    Frame frame = crashWhileBusy(fixture, CrashMode.PROCESS_KILL);

    node.disk().flipBit(frame.path(), frame.end() - 1);
    node.start();

    assertThat(fixture.openFailure).hasMessageContaining("the witness shows that it was synced");
  }

  @ParameterizedTest
  @EnumSource(names = {"PROCESS_KILL", "POWER_LOSS"})
  void onlyCopyReportsAFlippedBitAtAnyByteOfTheLastFrameOfABusyLog(CrashMode mode)
      throws IOException {
    LogFixture single = new LogFixture(1, Redundancy.ONLY_COPY);
    Frame frame = crashWhileBusy(single, mode);
    SimulatedDisk.Image image = single.node.disk().takeImage();

    for (int position = frame.start(); position < frame.end(); position++) {
      single.node.disk().flipBit(frame.path(), position);
      single.node.start();

      assertThat(single.openFailure).as("at %d", position).isInstanceOf(LogDamagedException.class);
      single.node.crash(mode);
      single.node.disk().restoreImage(image);
    }
  }

  @Test
  void onlyCopyReportsAnEndThatWasOverwrittenWithZeros() throws IOException {
    LogFixture single = new LogFixture(1, Redundancy.ONLY_COPY);
    Frame frame = crashWhileBusy(single, CrashMode.PROCESS_KILL);

    single.node.disk().open(frame.path()).write(frame.start(), ByteBuffer.allocate(4096));
    single.node.start();

    assertThat(single.openFailure).hasMessageContaining("the witness shows that it was synced");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_000})
  void onlyCopyReportsAZeroedEndWithoutASyncMarker(int earlierByteCount) throws IOException {
    LogFixture single = new LogFixture(1, Redundancy.ONLY_COPY);
    Frame frame = crashWhileBusy(single, CrashMode.POWER_LOSS);

    int start = Math.max(0, frame.start() - earlierByteCount);
    single.node.disk().open(frame.path()).write(start, ByteBuffer.allocate(4096));
    single.node.start();

    assertThat(single.openFailure).hasMessageContaining("log/seal shows that it was synced");
  }

  @Test
  void onlyCopyReportsMissingLastSegmentsWithoutASyncMarker() throws IOException {
    LogFixture single = new LogFixture(1, Redundancy.ONLY_COPY);
    single.appendAndSync(1, 30, PAYLOAD_SIZE);
    single.node.crash(CrashMode.POWER_LOSS);

    List<Long> sequences = Segment.listSequences(single.node.disk());
    for (long sequence : sequences.subList(1, sequences.size())) {
      single.node.disk().delete(Segment.formatPath(sequence));
    }
    single.node.start();

    assertThat(single.openFailure).hasMessageContaining("log/seal shows that it was synced");
  }

  @Test
  void onlyCopySurvivesAZeroedSealFile() throws IOException {
    LogFixture single = new LogFixture(1, Redundancy.ONLY_COPY);
    single.appendAndSync(1, ENTRY_COUNT, PAYLOAD_SIZE);
    single.node.crash(CrashMode.POWER_LOSS);

    single.node.disk().open("log/seal").write(0, ByteBuffer.allocate(4096));
    single.node.start();

    assertThat(single.openFailure).isNull();
    assertThat(single.readAll(1)).hasSize(ENTRY_COUNT);
  }

  @Test
  void reportsAMissingFirstSegment() throws IOException {
    assertMissingFileIsReported(Segment.formatPath(1));
  }

  @Test
  void reportsAMissingMiddleSegment() throws IOException {
    assertMissingFileIsReported(Segment.formatPath(2));
  }

  @Test
  void reportsAMissingIdentity() throws IOException {
    assertMissingFileIsReported("log/identity");
  }

  @Test
  void haltsRatherThanServeAnEntryThatWasDamagedAfterStartUp() throws IOException {
    fixture.appendAndSync(1, 30, PAYLOAD_SIZE);
    List<Throwable> haltCauses = new ArrayList<>();
    fixture.world.setHaltHandler((_, cause) -> haltCauses.add(cause));
    List<LogEntry> served = new ArrayList<>();

    node.disk().flipBit(Segment.formatPath(1), 250);
    fixture.getGroup(1).read(1, 1, served::addAll);
    fixture.world.runFor(10);

    assertThat(served).isEmpty();
    assertThat(haltCauses.getFirst()).hasCauseInstanceOf(LogDamagedException.class);
  }

  @Test
  void raisesTheFormatVersionOfAnOlderLog() throws IOException {
    writeIdentity(1, LOG_ID);

    assertThat(LogIdentity.loadOrCreate(node.disk(), node.id(), 0)).isEqualTo(LOG_ID);

    ByteBuffer identity = ByteBuffer.allocate(Integer.BYTES);
    node.disk().open("log/identity").read(0, identity);
    assertThat(identity.getInt(0)).isEqualTo(4);
    assertThat(LogIdentity.loadOrCreate(node.disk(), node.id(), 0)).isEqualTo(LOG_ID);
  }

  @Test
  void legacyLogIsSupersededOnlyByAnotherLegacyRun() throws IOException {
    fixture.appendAndSync(1, 1, PAYLOAD_SIZE);
    NodeRuntime runtime = node.runtime();
    writeIdentity(1, LogIdentity.loadOrCreate(node.disk(), node.id(), 0));
    byte[] syncMarker = runtime.syncMarker().read().clone();

    syncMarker[0] = 1;
    runtime.syncMarker().write(syncMarker.clone());
    assertThat(SharedLog.isSupersededLegacyLog(runtime)).as("the same run").isFalse();
    syncMarker[1]++;
    runtime.syncMarker().write(syncMarker.clone());
    assertThat(SharedLog.isSupersededLegacyLog(runtime)).as("another run of 0.1.0").isTrue();
    syncMarker[0] = 2;
    runtime.syncMarker().write(syncMarker.clone());
    assertThat(SharedLog.isSupersededLegacyLog(runtime)).as("a run of a later release").isFalse();
  }

  @Test
  void samplesOfALogAndOfItsPrefixesShareACommand() throws IOException {
    List<LogSample> samples = new ArrayList<>();
    for (int entryCount : new int[] {70, 30, 1, 1}) {
      fixture.appendAndSync(1, entryCount, 8);
      samples.add(SharedLog.readSamples(node.runtime()).get(1));
    }

    assertThat(samples.getLast().commands()).hasSizeLessThan(16);
    assertThat(samples)
        .allSatisfy(
            prefix ->
                assertThat(prefix.commands()).containsAnyElementsOf(samples.getLast().commands()));
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    writeIdentity(99, LOG_ID);
    assertThatThrownBy(() -> LogIdentity.loadOrCreate(node.disk(), node.id(), 0))
        .hasMessageContaining("format version 99");
  }

  @Test
  void refusesTheLogOfAnotherNode() {
    assertThatThrownBy(() -> LogIdentity.loadOrCreate(node.disk(), 2, 0))
        .hasMessage("the log belongs to node 1, not to node 2");
  }

  private record Frame(String path, int start, int end) {}

  /** Returns the frame that holds the last entry which was reported as synced. */
  private static Frame crashWhileBusy(LogFixture busy, CrashMode mode) throws IOException {
    for (long endMs = busy.world.nowMs() + 600; busy.world.nowMs() < endMs; ) {
      busy.appendAndSync(1, 1, 16);
    }
    byte[] lastPayload = LogFixture.createPayload(busy.getGroup(1).getLastIndex(), 16);
    busy.node.crash(mode);
    long logId = LogIdentity.loadOrCreate(busy.node.disk(), busy.node.id(), 0);
    for (long sequence : Segment.listSequences(busy.node.disk())) {
      Segment segment = Segment.open(busy.node.disk(), sequence);
      byte[] content = segment.read(0, (int) segment.capacity());
      int start = new String(content, ISO_8859_1).indexOf(new String(lastPayload, ISO_8859_1));
      for (; start >= 0; start--) {
        FrameHeader header = FrameHeader.parse(content, start, logId);
        if (header != null) {
          return new Frame(segment.path(), start, start + FrameHeader.SIZE + header.bodyLength());
        }
      }
    }
    throw new AssertionError("no segment holds the last entry");
  }

  private void writeIdentity(int formatVersion, long logId) throws IOException {
    ByteWriter identity =
        new ByteWriter().writeInt(formatVersion).writeInt(node.id()).writeLong(logId);
    identity.writeInt(Checksums.computeCrc(identity.array(), 0, identity.size()));
    node.disk().open("log/identity").write(0, ByteBuffer.wrap(identity.toByteArray()));
  }

  private void assertMissingFileIsReported(String path) throws IOException {
    fixture.appendAndSync(1, 30, PAYLOAD_SIZE);
    node.crash(CrashMode.PROCESS_KILL);

    node.disk().delete(path);
    node.start();

    assertThat(fixture.openFailure).isInstanceOf(LogDamagedException.class);
  }
}
