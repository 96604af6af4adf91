package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Assumptions;

/** PgBouncer in transaction mode, which gives each transaction the next server session. */
record TransactionPooler(Process process, String url) implements AutoCloseable {
  /** Skips the test if PgBouncer is not installed. */
  static TransactionPooler start(Path directory, String serverUrl) throws IOException {
    URI server = URI.create(serverUrl);
    int port = Ports.findRandomFreeRange();
    Path configuration =
        Files.writeString(
            directory.resolve("pgbouncer.ini"),
            """
            [databases]
            * = host=127.0.0.1 port=%d user=twofold password=%s
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = any
            pool_mode = transaction
            server_round_robin = 1
            %s
            """
                .formatted(
                    server.getPort(),
                    server.getUserInfo().split(":", 2)[1],
                    port,
                    new UnixSystem().getUid() == 0 ? "user = nobody" : ""));
    Process process;
    try {
      process =
          new ProcessBuilder("pgbouncer", configuration.toString())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("pgbouncer.log").toFile())
              .start();
    } catch (IOException e) {
      return Assumptions.abort("PgBouncer is not installed: " + e.getMessage());
    }
    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), () -> !Ports.isFree(port))).isTrue();
    return new TransactionPooler(
        process, serverUrl.replace(":" + server.getPort() + "/", ":" + port + "/"));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
