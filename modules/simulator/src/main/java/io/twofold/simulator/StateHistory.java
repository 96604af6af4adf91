package io.twofold.simulator;

import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;

/** The latest values of a part of a simulated database, each with the time at which it was set. */
final class StateHistory<T> {
  private static final int MAX_LENGTH = 32;

  private final SimulatedWorld world;
  private final List<Version<T>> versions = new ArrayList<>();

  private record Version<T>(long timeUs, T value) {}

  StateHistory(SimulatedWorld world, T initialValue) {
    this.world = world;
    setValue(initialValue);
  }

  T getValue() {
    return versions.getLast().value();
  }

  void setValue(T value) {
    versions.add(new Version<>(world.nowUs(), value));
    versions.subList(0, Math.max(0, versions.size() - MAX_LENGTH)).clear();
  }

  List<T> listValues() {
    return versions.stream().map(Version::value).toList();
  }

  long getOldestTimeUs() {
    return versions.getFirst().timeUs();
  }

  /** Sets the value that was current at {@code timeUs}, which must be within the history. */
  void revertTo(long timeUs) {
    setValue(
        versions.reversed().stream()
            .filter(version -> version.timeUs() <= timeUs)
            .findFirst()
            .orElseThrow()
            .value());
  }
}
