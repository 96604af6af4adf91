package io.twofold.document.cold;

import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pins, markers and generations at a location, which several clusters may share. A marker
 * announces that the generations below its name may be deleted. Every call blocks.
 */
public record ColdLocation(ObjectStore store) {
  private static final String PIN_DIRECTORY = "pins";
  private static final String MARKER_DIRECTORY = "markers";
  private static final List<String> DIRECTORIES =
      List.of(SegmentId.DIRECTORY, PIN_DIRECTORY, MARKER_DIRECTORY);

  /** Only the highest counts, but a concurrent listing must find one. */
  private static final int KEPT_MARKER_COUNT = 8;

  /** Some services list an empty object as a directory. */
  private static final byte[] CONTENT = {1};

  public void createDirectories() throws IOException {
    for (String directory : DIRECTORIES) {
      store.createTopDirectory(directory);
    }
  }

  public void writePin(Pin pin) throws IOException {
    writeFlag(toObjectName(pin));
  }

  public void deletePins(List<Pin> pins) throws IOException {
    store.deleteObjects(pins.stream().map(ColdLocation::toObjectName).toList());
  }

  /** Returns the pins of all holders, lowest first. */
  public List<Pin> listPins() throws IOException {
    List<Pin> pins = new ArrayList<>();
    for (String name : store.listChildren(PIN_DIRECTORY)) {
      if (!name.startsWith(".")) {
        pins.add(
            Pin.parseName(name)
                .orElseThrow(() -> new IOException(PIN_DIRECTORY + "/" + name + " is not a pin")));
      }
    }
    pins.sort(Comparator.comparingLong(Pin::floor));
    return pins;
  }

  /**
   * Returns whether segments that {@code written}, a pin just stored, claims may already be deleted
   * (R280). They are not while the holder's {@code previous} pin exists.
   */
  public boolean hasDiverged(Pin written, @Nullable Pin previous) throws IOException {
    return (previous == null || !store.hasObject(toObjectName(previous)))
        && readHighestMarker() > written.floor();
  }

  /** Returns 0 if there is none. */
  public long readHighestMarker() throws IOException {
    List<Long> markers = listNumbers(MARKER_DIRECTORY);
    return markers.isEmpty() ? 0 : markers.getLast();
  }

  /**
   * Deletes the generations that no pin claims (R279), and returns the lowest that may remain.
   *
   * @param ownFloor protects the caller even if an operator has deleted its pins
   */
  public long deleteUnpinnedGenerations(long ownFloor) throws IOException {
    long firstFloor = Math.min(ownFloor, readLowestFloor());
    List<Long> markers = listNumbers(MARKER_DIRECTORY);
    if (markers.isEmpty() || markers.getLast() < firstFloor) {
      writeFlag(MARKER_DIRECTORY + "/" + firstFloor);
    }
    long floor = Math.min(firstFloor, readLowestFloor());
    for (long generation : listNumbers(SegmentId.DIRECTORY)) {
      if (generation < floor) {
        String directory = SegmentId.formatDirectory(generation);
        store.deleteObjects(
            store.listChildren(directory).stream().map(name -> directory + "/" + name).toList());
      }
    }
    store.deleteObjects(
        markers.reversed().stream()
            .skip(KEPT_MARKER_COUNT)
            .map(marker -> MARKER_DIRECTORY + "/" + marker)
            .toList());
    for (String directory : DIRECTORIES) {
      store.deleteInterruptedWrites(directory);
    }
    return floor;
  }

  private long readLowestFloor() throws IOException {
    List<Pin> pins = listPins();
    if (pins.isEmpty()) {
      throw new IOException("the location has no pin, not even this cluster's");
    }
    return pins.getFirst().floor();
  }

  private List<Long> listNumbers(String directory) throws IOException {
    return store.listChildren(directory).stream()
        .filter(name -> name.matches("\\d{1,18}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  private void writeFlag(String name) throws IOException {
    store.putObject(name, new ByteWriter().writeRaw(CONTENT));
  }

  private static String toObjectName(Pin pin) {
    return PIN_DIRECTORY + "/" + pin.name();
  }
}
