package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.Pin;
import io.twofold.document.cold.SegmentId;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two clusters at one location (R279, R280). */
class ColdLocationTest {
  private static final Pin OWN_PIN = Pin.create("own", 20, "1");
  private static final Pin FORK_PIN = Pin.create("fork", 10, "1");
  private static final String SEGMENT = new SegmentId(10, 1).formatName();

  private final SimulatedObjectStore store = new SimulatedObjectStore(new SplittableRandom(1));
  private final ColdLocation location = new ColdLocation(store);

  @BeforeEach
  void writeSegmentAndPin() throws IOException {
    store.putObjectIfAbsent(SEGMENT, new byte[] {1});
    location.writePin(OWN_PIN);
  }

  @Test
  void forkThatPinsJustBeforeTheMarkerKeepsItsSegments() throws IOException {
    store.failWrites(
        name -> {
          if (name.startsWith("markers/")) {
            store.getObjects().put("pins/" + FORK_PIN.name(), new byte[] {1});
          }
          return false;
        });

    assertThat(location.deleteUnpinnedGenerations(OWN_PIN.floor())).isEqualTo(FORK_PIN.floor());

    assertThat(store.getObjects()).containsKey(SEGMENT);
    // The marker now exceeds the fork's floor, and its previous pin proves that nothing is lost.
    assertThat(location.hasDiverged(Pin.create("fork", 10, "2"), FORK_PIN)).isFalse();
  }

  @Test
  void forkThatPinsAfterTheDeletionHasDiverged() throws IOException {
    assertThat(location.hasDiverged(FORK_PIN, null)).isFalse();

    location.deleteUnpinnedGenerations(OWN_PIN.floor());
    location.writePin(FORK_PIN);

    assertThat(store.getObjects()).doesNotContainKey(SEGMENT);
    assertThat(location.hasDiverged(FORK_PIN, null)).isTrue();
  }

  @Test
  void clusterWhosePinWasDeletedKeepsItsOwnSegments() throws IOException {
    location.deleteUnpinnedGenerations(FORK_PIN.floor());

    assertThat(store.getObjects()).containsKey(SEGMENT);
  }

  @Test
  void nothingIsDeletedBesideAnUnknownPinOrWithoutAnyPin() throws IOException {
    store.putObjectIfAbsent("pins/unknown", new byte[] {1});
    assertThatThrownBy(() -> location.deleteUnpinnedGenerations(OWN_PIN.floor()))
        .hasMessageContaining("not a pin");

    store.getObjects().keySet().removeIf(name -> name.startsWith("pins/"));
    assertThatThrownBy(() -> location.deleteUnpinnedGenerations(OWN_PIN.floor()))
        .hasMessageContaining("no pin");

    assertThat(store.getObjects()).containsKey(SEGMENT);
  }
}
