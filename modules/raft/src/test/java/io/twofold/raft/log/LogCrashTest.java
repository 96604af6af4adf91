package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.simulation.CrashMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writes, with crashes between any two disk operations that tear and reorder what is
 * unsynced. Each group must recover to a state that it had at or after its last reported sync.
 */
class LogCrashTest {
  private static final int GROUP_COUNT = 4;

  /** The group that never releases an entry, like one without a quorum. */
  private static final int STUCK_GROUP_ID = 3;

  /** A group's state. Each entry has its own term, which also seeds its payload. */
  private record State(int hardState, long baseIndex, List<Long> terms) {
    long getLastIndex() {
      return baseIndex + terms.size();
    }
  }

  private static final class GroupModel {
    final ArrayDeque<State> possibleStates = new ArrayDeque<>(List.of(new State(0, 0, List.of())));
    long releasedIndex;
  }

  private final List<GroupModel> models =
      Stream.generate(GroupModel::new).limit(GROUP_COUNT).toList();
  private LogFixture fixture;
  private RandomGenerator random;
  private long nextTerm = 1;

  static Stream<Arguments> listRuns() {
    return Stream.of(Redundancy.values())
        .flatMap(
            redundancy -> IntStream.range(0, 30).mapToObj(seed -> Arguments.of(seed, redundancy)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void recoversEverythingThatWasReportedSynced(int seed, Redundancy redundancy) {
    fixture = new LogFixture(seed, redundancy);
    runCrashRounds(seed);
    assertThat(fixture.node.disk().list(Segment.DIRECTORY)).doesNotContain("000000000001.wal");
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void recoversFromRelocationsOfSeveralChunks(int seed, Redundancy redundancy) {
    fixture = new LogFixture(seed, redundancy);
    fixture.world.setLimits(InternalLimit::smallValue);
    runCrashRounds(seed);
    // A crash discards the chunks that a relocation has copied.
    fixture.world.runFor(2_000);
    assertThat(fixture.node.disk().list(Segment.DIRECTORY)).doesNotContain("000000000001.wal");
  }

  private void runCrashRounds(int seed) {
    random = new SplittableRandom(seed);
    for (int round = 0; round < 25; round++) {
      CrashMode mode = random.nextBoolean() ? CrashMode.POWER_LOSS : CrashMode.PROCESS_KILL;
      fixture.node.crashAtDiskOperation(random.nextInt(300), mode);
      while (fixture.node.isRunning()) {
        changeGroup(random.nextInt(GROUP_COUNT));
        if (random.nextInt(3) == 0) {
          fixture.world.runFor(1);
        }
      }
      fixture.node.crashAtDiskOperation(random.nextInt(4), CrashMode.POWER_LOSS);
      fixture.node.start();
      fixture.node.disk().clearFaults();
      fixture.node.start();
      assertThat(fixture.openFailure).isNull();
      IntStream.range(0, GROUP_COUNT).forEach(this::checkRecoveredState);
    }
  }

  private void changeGroup(int groupId) {
    GroupLog group = fixture.getGroup(groupId);
    GroupModel model = models.get(groupId);
    State before = model.possibleStates.getLast();
    int choice = random.nextInt(100);
    State after;
    if (choice < 5 || (groupId == STUCK_GROUP_ID && before.terms.size() > 5)) {
      after = new State(before.hardState + 1, before.baseIndex, before.terms);
      group.saveHardState(new ByteWriter().writeInt(after.hardState).toByteArray());
    } else if (choice < 6) {
      after = new State(before.hardState, before.getLastIndex() + random.nextInt(5), List.of());
      group.reset(after.baseIndex, nextTerm++);
    } else if (choice < 15 && groupId != STUCK_GROUP_ID) {
      releaseSyncedEntries(group, model);
      return;
    } else {
      after = appendEntry(group, model, choice < 25 ? random.nextInt(4) : 0);
    }
    model.possibleStates.add(after);
    group.whenSynced(() -> discardStatesBefore(model, after));
  }

  private State appendEntry(GroupLog group, GroupModel model, int overwriteCount) {
    State before = model.possibleStates.getLast();
    long previousIndex =
        Math.max(
            before.getLastIndex() - overwriteCount,
            Math.max(before.baseIndex, model.releasedIndex));
    List<Long> terms =
        new ArrayList<>(before.terms.subList(0, (int) (previousIndex - before.baseIndex)));
    long term = nextTerm++;
    terms.add(term);
    group.append(new LogEntry(previousIndex + 1, term, selectType(term), createPayload(term)));
    return new State(before.hardState, before.baseIndex, terms);
  }

  private static void releaseSyncedEntries(GroupLog group, GroupModel model) {
    long index = model.possibleStates.stream().mapToLong(State::getLastIndex).min().orElseThrow();
    model.releasedIndex = Math.max(model.releasedIndex, index);
    group.release(index);
  }

  @SuppressWarnings("ReferenceEquality")
  private static void discardStatesBefore(GroupModel model, State synced) {
    while (model.possibleStates.getFirst() != synced) {
      model.possibleStates.removeFirst();
    }
  }

  private void checkRecoveredState(int groupId) {
    GroupLog group = fixture.getGroup(groupId);
    GroupModel model = models.get(groupId);
    List<LogEntry> entries = fixture.readAll(groupId);
    byte[] hardState = group.getHardState();
    State recovered =
        new State(
            hardState == null ? 0 : new ByteReader(hardState).readInt(),
            group.getBaseIndex(),
            entries.stream().map(LogEntry::term).toList());

    assertThat(model.possibleStates)
        .anyMatch(state -> matches(state, recovered, model.releasedIndex));
    for (LogEntry entry : entries) {
      assertThat(Arrays.equals(entry.payload(), createPayload(entry.term()))).isTrue();
      assertThat(group.getTerm(entry.index())).isEqualTo(entry.term());
    }
    assertThat(group.getControlEntries().stream().map(LogEntry::term).toList())
        .isEqualTo(recovered.terms.stream().filter(term -> selectType(term) != 0).toList());
    model.possibleStates.clear();
    model.possibleStates.add(recovered);
    model.releasedIndex = recovered.baseIndex;
  }

  /** Returns whether {@code recovered} is {@code state} less some released entries. */
  private static boolean matches(State state, State recovered, long releasedIndex) {
    int discardedCount = (int) (recovered.baseIndex - state.baseIndex);
    return state.hardState == recovered.hardState
        && state.getLastIndex() == recovered.getLastIndex()
        && (discardedCount == 0 || (discardedCount > 0 && recovered.baseIndex <= releasedIndex))
        && state.terms.subList(discardedCount, state.terms.size()).equals(recovered.terms);
  }

  private static int selectType(long term) {
    return term % 7 == 0 ? 1 : 0;
  }

  private static byte[] createPayload(long term) {
    return LogFixture.createPayload(term, (int) (term * 37 % 700));
  }
}
