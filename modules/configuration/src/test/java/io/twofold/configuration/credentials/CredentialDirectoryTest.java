package io.twofold.configuration.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Priority;
import io.twofold.server.access.Permission;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialDirectoryTest {
  @Test
  void concurrentlyIssuedTokensAllHaveTheirHashes(@TempDir Path root) throws Exception {
    CredentialDirectory directory = new CredentialDirectory(root);
    SecretFiles.write(directory.getTokenHashFile(), "", SecretFiles.OWNER_ONLY);
    List<Callable<Path>> tasks =
        IntStream.range(0, 16)
            .<Callable<Path>>mapToObj(
                index ->
                    () ->
                        directory.issueToken(
                            "t" + index, Permission.WRITE, List.of(), List.of(), Priority.NORMAL))
            .toList();

    try (ExecutorService executor = Executors.newFixedThreadPool(tasks.size())) {
      for (Future<Path> tokenFile : executor.invokeAll(tasks)) {
        assertThat(tokenFile.get()).exists();
      }
    }

    assertThat(directory.readTokens()).hasSameSizeAs(tasks);
  }
}
