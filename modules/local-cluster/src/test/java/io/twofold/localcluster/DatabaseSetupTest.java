package io.twofold.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.topology.NodeConfig;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DatabaseSetupTest {
  @Test
  void onlyAGeneratedIdMarksAClusterAsTemporary() {
    assertThat(DatabaseSetup.createTemporaryId())
        .matches(NodeConfig.NAME)
        .matches(DatabaseSetup::isTemporaryId);
    assertThat(
            List.of(
                "depots",
                "temporary-",
                "temporary-depots",
                "temporary-eu-20270108",
                "temporary-" + new UUID(1, 2)))
        .noneMatch(DatabaseSetup::isTemporaryId);
  }
}
