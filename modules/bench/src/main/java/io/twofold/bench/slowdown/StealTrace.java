package io.twofold.bench.slowdown;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Recorded CPU steal, replayed as pauses that take the same share of each second. That is an
 * approximation: real steal delays single threads, and a paused process catches up on idle cores.
 *
 * @param stolenCoresBySecond for each second, the steal of each machine in cores of 8
 */
public record StealTrace(List<List<Double>> stolenCoresBySecond) implements Slowdown {
  private static final int CORE_COUNT = 8;
  private static final double MIN_STOLEN_CORES = 1;
  private static final double MEAN_PAUSE_MS = 20;
  private static final double MAX_PAUSE_MS = 120;
  private static final Cycle NO_PAUSE = new Cycle(0, 50);

  /** Parses a header and one line of comma-separated numbers for each second. */
  public static StealTrace parse(List<String> lines) {
    if (lines.size() < 2) {
      throw new IllegalArgumentException("a trace needs a header and at least one line of steal");
    }
    int columnCount = lines.getFirst().split(",", -1).length;
    List<List<Double>> rows = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      List<String> fields = Stream.of(line.split(",", -1)).map(String::strip).toList();
      if (fields.size() != columnCount
          || !fields.stream().allMatch(field -> field.matches("[0-7](\\.\\d+)?"))) {
        throw new IllegalArgumentException(
            "line %d of the trace must have %d numbers from 0 to below %d"
                .formatted(rows.size() + 2, columnCount, CORE_COUNT));
      }
      rows.add(fields.stream().map(Double::valueOf).toList());
    }
    return new StealTrace(rows);
  }

  /** The rows and the columns repeat. */
  @Override
  public Cycle drawCycle(int nodeIndex, int second, RandomGenerator random) {
    List<Double> row = stolenCoresBySecond.get(second % stolenCoresBySecond.size());
    double stolenCores = row.get(nodeIndex % row.size());
    if (stolenCores < MIN_STOLEN_CORES) {
      return NO_PAUSE;
    }
    double pauseMs = Math.min(MAX_PAUSE_MS, MEAN_PAUSE_MS * random.nextExponential());
    return new Cycle(pauseMs, pauseMs * (CORE_COUNT - stolenCores) / stolenCores);
  }
}
