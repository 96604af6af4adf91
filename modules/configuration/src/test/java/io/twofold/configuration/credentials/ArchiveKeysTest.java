package io.twofold.configuration.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveKeysTest {
  @Test
  void refusedStartRestoresTheFormerKeys(@TempDir Path directory) throws IOException {
    Path configFile = directory.resolve("cluster.yaml");
    assertRefused(configFile);
    assertThat(directory).isEmptyDirectory();
    ArchiveStores.startWithKeys(configFile, createEnvironment("working"), () -> true);

    assertRefused(configFile);

    assertThat(new ArchiveStores(configFile).readAccess().accessKeyId()).isEqualTo("working");
  }

  private static void assertRefused(Path configFile) {
    assertThatThrownBy(
            () ->
                ArchiveStores.startWithKeys(
                    configFile,
                    createEnvironment("wrong"),
                    () -> {
                      assertThat(configFile.resolveSibling(ArchiveStores.FILE_NAME))
                          .content()
                          .contains("wrong");
                      throw new IllegalStateException("refused");
                    }))
        .hasMessage("refused");
  }

  private static Map<String, String> createEnvironment(String keyId) {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:1",
        "AWS_ACCESS_KEY_ID",
        keyId,
        "AWS_SECRET_ACCESS_KEY",
        "dummy");
  }
}
