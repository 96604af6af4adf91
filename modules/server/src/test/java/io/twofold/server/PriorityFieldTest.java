package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.Requests;
import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.RequestJson;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PriorityFieldTest {
  @Test
  void priorityOfTheJavaClientReachesTheNodeWithAndWithoutATemplate() throws IOException {
    try (StubCluster cluster = new StubCluster(1);
        TwofoldClient client = cluster.createClientBuilder().connect()) {
      for (int index = 0; index < 12; index++) {
        Priority priority = Priority.values()[index % 2];
        client.call(
            new Request.OneShot("id", List.of(Operations.putDocument("c", "k", "1")), 0, priority));
        assertThat(Requests.getPriority(cluster.received.remove().request())).isEqualTo(priority);
      }
    }
  }

  @Test
  void jsonTakesOnlyTheTwoPriorities() {
    assertThat(readPriority("")).isEqualTo(Priority.NORMAL);
    assertThat(readPriority(",\"priority\":\"normal\"")).isEqualTo(Priority.NORMAL);
    assertThat(readPriority(",\"priority\":\"background\"")).isEqualTo(Priority.BACKGROUND);
    assertThat(readPriority(",\"snapshot\":\"s\",\"priority\":\"background\""))
        .isEqualTo(Priority.BACKGROUND);
    assertThatThrownBy(() -> readPriority(",\"priority\":\"high\""))
        .hasMessageContaining("priority must be normal or background, got high");
  }

  private static Priority readPriority(String fields) {
    return Requests.getPriority(
        RequestJson.readOneShot(JsonInput.parse("body", "{\"operations\":[]" + fields + "}")));
  }
}
