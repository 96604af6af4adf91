package io.twofold.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.configuration.credentials.CertificateAuthority;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.databases.PostgresServer;
import io.twofold.mongodb.MongoStore;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.rowstore.external.DatabaseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The default TLS of a database on another machine, against servers on loopback. */
final class DatabaseTlsTest {
  /** The JDK parses this as 127.0.0.1, but Twofold treats only the full form as loopback. */
  private static final String REMOTE_HOST = "127.1";

  @TempDir Path directory;

  @Test
  @EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
  void postgresNeedsATrustedCertificateForItsHost() throws Exception {
    CertificateAuthority authority = CertificateAuthority.create("test");
    String trust =
        "?sslrootcert="
            + Files.writeString(directory.resolve("ca.pem"), authority.formatCertificate());
    try (PostgresServer server = PostgresServer.start(directory)) {
      String url = server.getUrl().replace("127.0.0.1", REMOTE_HOST);
      assertThatThrownBy(() -> readVersion(url))
          .hasMessageContainingAll("does not support SSL", "sslmode=disable");
      assertThat(readVersion(url + "?sslmode=disable")).isEqualTo(-1);

      restartWithTls(server, authority.issueNodePem("server", List.of("other.example")));
      assertThatThrownBy(() -> readVersion(url + trust))
          .hasMessageContaining("could not be verified");

      restartWithTls(server, authority.issueNodePem("server", List.of(REMOTE_HOST)));
      assertThatThrownBy(() -> readVersion(url))
          .hasMessageContainingAll("SSL error", "sslrootcert=FILE");
      assertThat(readVersion(url + trust)).isEqualTo(-1);
    }
  }

  @Test
  @EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
  void mongodbWithoutTlsNeedsAnExplicitOption() {
    try (MongoReplicaSet server = MongoReplicaSet.start(directory, 1)) {
      String url = server.getUrl().replace("127.0.0.1", REMOTE_HOST);

      assertThatThrownBy(() -> MongoStore.prepareDatabase(url, _ -> false))
          .hasMessageContainingAll("tlsCAFile=FILE", "tls=false");
      MongoStore.prepareDatabase(url + "?tls=false", _ -> false);
    }
  }

  private static long readVersion(String url) throws DatabaseException {
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      return database.readCatalogVersion("founding");
    }
  }

  private static void restartWithTls(PostgresServer server, String pem) throws IOException {
    server.stop();
    Path data = server.getDataDirectory();
    Path file = Files.writeString(data.resolve("server.pem"), pem);
    Files.setOwner(file, Files.getOwner(data));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Files.writeString(
        data.resolve("postgresql.auto.conf"),
        "ssl = on\nssl_cert_file = 'server.pem'\nssl_key_file = 'server.pem'\n");
    server.start();
  }
}
