package io.twofold.node.cold;

import io.twofold.document.cold.Pin;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the metadata records of the cluster's own pins, oldest first (R278). A pin is listed before
 * it is written, so that an interrupted write leaves none that only an operator could delete.
 *
 * @param erasedGeneration the generations below it are deleted
 */
record PinLedger(List<Entry> entries, boolean isDiverged, long erasedGeneration) {
  private static final String ENTRIES_KEY = "cold_pins";
  private static final String DIVERGED_KEY = "cold_diverged";
  private static final String ERASED_KEY = "cold_erased_generation";
  private static final long UNCHECKED = -1;

  /** Elections add pins, but beyond this count they no longer lengthen the list. */
  private static final int MAX_ENTRY_COUNT = 64;

  /** {@code ageMs} counts the leaders' monotonic time since the check of R280. */
  record Entry(Pin pin, long ageMs) {
    boolean isChecked() {
      return ageMs != UNCHECKED;
    }
  }

  static PinLedger read(ClusterMetadata metadata) {
    Map<String, String> values = metadata.state().settings().overrides();
    return new PinLedger(
        Stream.of(values.getOrDefault(ENTRIES_KEY, "").split(" ", -1))
            .filter(text -> !text.isEmpty())
            .map(text -> text.split(":", 2))
            .map(
                fields ->
                    new Entry(Pin.parseName(fields[0]).orElseThrow(), Long.parseLong(fields[1])))
            .toList(),
        Boolean.parseBoolean(values.get(DIVERGED_KEY)),
        Long.parseLong(values.getOrDefault(ERASED_KEY, "0")));
  }

  ClusterMetadata applyTo(ClusterMetadata metadata) {
    String text =
        entries.stream()
            .map(entry -> entry.pin.name() + ":" + entry.ageMs)
            .collect(Collectors.joining(" "));
    return metadata.withState(
        metadata
            .state()
            .withSetting(ENTRIES_KEY, text)
            .withSetting(DIVERGED_KEY, Boolean.toString(isDiverged))
            .withSetting(ERASED_KEY, Long.toString(erasedGeneration)));
  }

  /** Returns whether the cluster may write and delete segments. */
  boolean isActive() {
    return !isDiverged && findNewestChecked().isPresent();
  }

  Optional<Pin> findNewestChecked() {
    return entries.reversed().stream().filter(Entry::isChecked).map(Entry::pin).findFirst();
  }

  /** Returns {@link Long#MAX_VALUE} without pins. */
  long getLowestFloor() {
    return entries.stream().mapToLong(entry -> entry.pin.floor()).min().orElse(Long.MAX_VALUE);
  }

  boolean hasPin(Pin pin) {
    return entries.stream().anyMatch(entry -> entry.pin.equals(pin));
  }

  /**
   * Returns the pins before the newest that is {@code delayMs} old. In a long list it adds those
   * whose claim an older pin repeats, which then stays for as long as they would have.
   */
  List<Pin> listSuperseded(long delayMs) {
    List<Pin> superseded = new ArrayList<>();
    boolean hasOldSuccessor = false;
    boolean hasSuccessor = false;
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      boolean isRepeated = index >= MAX_ENTRY_COUNT && isClaimedBefore(index);
      if (hasOldSuccessor || (hasSuccessor && isRepeated)) {
        superseded.add(entry.pin);
      }
      hasOldSuccessor |= entry.ageMs >= delayMs;
      hasSuccessor |= entry.isChecked();
    }
    return superseded;
  }

  private boolean isClaimedBefore(int index) {
    Entry previous = entries.get(index - 1);
    return previous.isChecked() && previous.pin.floor() == entries.get(index).pin.floor();
  }

  PinLedger withUnchecked(Pin pin) {
    return hasPin(pin)
        ? this
        : withEntries(Stream.concat(entries.stream(), Stream.of(new Entry(pin, UNCHECKED))));
  }

  PinLedger withChecked(Pin pin) {
    Entry unchecked = new Entry(pin, UNCHECKED);
    return withEntries(
        entries.stream().map(entry -> entry.equals(unchecked) ? new Entry(pin, 0) : entry));
  }

  PinLedger withAddedAge(long elapsedMs) {
    return withEntries(
        entries.stream()
            .map(
                entry ->
                    entry.isChecked() ? new Entry(entry.pin, entry.ageMs + elapsedMs) : entry));
  }

  PinLedger withoutPins(List<Pin> pins) {
    return withEntries(entries.stream().filter(entry -> !pins.contains(entry.pin)));
  }

  PinLedger withErasedGeneration(long generation) {
    return new PinLedger(entries, isDiverged, Math.max(generation, erasedGeneration));
  }

  PinLedger withDivergence() {
    return new PinLedger(entries, true, erasedGeneration);
  }

  private PinLedger withEntries(Stream<Entry> newEntries) {
    return new PinLedger(newEntries.toList(), isDiverged, erasedGeneration);
  }
}
