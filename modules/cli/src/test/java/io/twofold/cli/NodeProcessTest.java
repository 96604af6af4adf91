package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.ConfigFile;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
  @TempDir Path directory;

  @Test
  void startSyncsExistingFiles() throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    new EmbeddedCluster(configFile, false).close();

    Path eventFile = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new EmbeddedCluster(configFile, false).close();
      recording.dump(eventFile);
    }

    Path dataDirectory = ConfigFile.getDataDirectory(configFile, EmbeddedCluster.NODE_NAME);
    assertThat(RecordingFile.readAllEvents(eventFile))
        .extracting(event -> event.getString("path"))
        .contains(dataDirectory.resolve("log/identity").toString())
        .anyMatch(path -> path.endsWith("/CURRENT"))
        .doesNotContain(dataDirectory.resolve("lock").toString());
  }
}
