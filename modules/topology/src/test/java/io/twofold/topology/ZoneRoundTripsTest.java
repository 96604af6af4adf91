package io.twofold.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twofold.model.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneRoundTripsTest {
  private static final ZoneRoundTrips ROUND_TRIPS = ZoneRoundTrips.parse("a:b=2ms, c:a=60ms");
  private static final List<NodeConfig> NODES =
      List.of(
          createNode(0, "a", "127.0.0.1"),
          createNode(1, "b", "127.0.0.1"),
          createNode(2, "c", "127.0.0.1"),
          createNode(3, "a", "127.0.0.1"));

  @Test
  void onlyTheNodeWithTheHigherIdDelaysALink() {
    assertThat(NODES.stream().map(node -> ROUND_TRIPS.computePeerRoundTripsMs(node, NODES)))
        .containsExactly(Map.of(), Map.of(0, 2L), Map.of(0, 60L), Map.of(1, 2L, 2, 60L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a=2ms", "a:a=2ms", "a:b=2", "a:b=-1ms", "a:b=2s", "a:b=1ms,b:a=2ms"})
  void malformedTextIsRefused(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ZoneRoundTrips.parse(text))
        .withMessageStartingWith("expected");
  }

  @Test
  void unknownZonesAndSeparateMachinesAreRefused() {
    List<NodeConfig> remoteNodes = List.of(createNode(0, "a", "db1"));

    assertThat(ROUND_TRIPS.findValidationError(NODES)).isEmpty();
    assertThat(ROUND_TRIPS.findValidationError(NODES.subList(0, 2)).orElseThrow())
        .contains("[a, b]");
    assertThat(ROUND_TRIPS.findValidationError(remoteNodes).orElseThrow()).contains("loopback");
    assertThat(ZoneRoundTrips.parse("none").findValidationError(remoteNodes)).isEmpty();
  }

  private static NodeConfig createNode(int id, String zone, String host) {
    return new NodeConfig(id, "node-" + id, List.of(Role.ROW), zone, host, 1, 2, 3);
  }
}
