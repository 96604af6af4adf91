package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that exceed the node's limits on the memory of reads wait, and lose nothing. */
final class LargeReadTest {
  private static final int VALUE_COUNT = 40;
  private static final int VALUE_BYTES = 100_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final ScriptedReplica replica =
      new ScriptedReplica(world, 0, new MemoryStorageEngine(), Settings.DEFAULTS);

  @BeforeEach
  void storeValues() {
    replica.run(
        () ->
            IntStream.range(0, VALUE_COUNT)
                .forEach(
                    index ->
                        replica.getStore().put(createKey(index), new byte[VALUE_BYTES + index])));
    replica.checkpointAll();
    replica.restart();
  }

  @Test
  void manyScansOfLargePagesAreComplete() {
    List<Integer> entryCounts = new ArrayList<>();

    replica.run(
        () ->
            IntStream.range(0, 50)
                .forEach(
                    _ ->
                        replica
                            .getStore()
                            .scan(
                                createKey(0),
                                createKey(VALUE_COUNT),
                                100,
                                8 << 20,
                                entries -> entryCounts.add(entries.size()))));

    world.runUntil("all scans end", 60_000, () -> entryCounts.size() == 50);
    assertThat(entryCounts).containsOnly(VALUE_COUNT);
  }

  @Test
  void splitBatchOfMissesGivesEachKeyItsValue() {
    List<Integer> lengths = new ArrayList<>();

    replica.run(
        () ->
            IntStream.range(0, VALUE_COUNT)
                .forEach(
                    index ->
                        replica
                            .getStore()
                            .get(createKey(index), value -> lengths.add(value.length - index))));

    world.runUntil("all reads end", 60_000, () -> lengths.size() == VALUE_COUNT);
    assertThat(lengths).containsOnly(VALUE_BYTES);
  }

  private static byte[] createKey(int index) {
    return new byte[] {1, (byte) index};
  }
}
