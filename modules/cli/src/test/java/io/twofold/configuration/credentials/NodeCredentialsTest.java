package io.twofold.configuration.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.cli.TestClusters;
import io.twofold.server.access.Permission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCredentialsTest {
  private static final String NODE_NAME = "node-0";

  @TempDir Path root;
  private CredentialDirectory directory;
  private NodeCredentials credentials;

  @BeforeEach
  void loadCredentials() throws Exception {
    directory = createDirectory("own");
    credentials = new NodeCredentials(directory, NODE_NAME);
  }

  @Test
  void warnsInTheLast30DaysOfTheCertificate() {
    Instant expiryTime = credentials.getCertificate().getExpiryTime();

    assertThat(credentials.pollFiles(expiryTime.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(credentials.pollFiles(expiryTime.minus(Duration.ofDays(29))))
        .singleElement()
        .asString()
        .contains("valid only until " + expiryTime);
  }

  @Test
  void keepsTheTokensWhileTheirFileIsIncompleteOrMalformed() throws IOException {
    String header = "Bearer " + SecretFiles.read(directory.getTokenFile("read"));

    Files.writeString(directory.getTokenHashFile(), "");
    credentials.pollFiles(Instant.now());
    Files.writeString(directory.getTokenHashFile(), "read 12");

    assertThat(pollTwice()).singleElement().asString().contains("line 1 of");
    assertThat(credentials.getAuthenticator().authenticate(header).permission())
        .isEqualTo(Permission.READ);
  }

  @Test
  void refusesADamagedOrForeignCertificate() throws Exception {
    Path file = directory.getNodeFile(NODE_NAME);

    Files.writeString(file, "damaged");
    assertThat(pollTwice()).singleElement().asString().contains("cannot load");

    assertRefused(
        Files.readString(createDirectory("foreign").getNodeFile(NODE_NAME)),
        "is not a valid certificate from");
  }

  @Test
  void refusesAnotherNodesCertificate() throws Exception {
    Path otherFile = directory.issueNodeCertificate("other", List.of("127.0.0.1"));

    assertRefused(Files.readString(otherFile), "was issued to node other");
  }

  @Test
  void refusesACertificateWithAnotherKey() throws Exception {
    String keyHeader = "-----BEGIN PRIVATE KEY-----";
    String oldText = Files.readString(directory.getNodeFile(NODE_NAME));
    String newText =
        Files.readString(directory.issueNodeCertificate(NODE_NAME, List.of("127.0.0.1")));

    assertRefused(
        newText.substring(0, newText.indexOf(keyHeader))
            + oldText.substring(oldText.indexOf(keyHeader)),
        "does not match its certificate");
  }

  @Test
  void groupMayReadASecretButNotWriteIt() throws IOException {
    Path file = directory.getTokenHashFile();

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThat(pollTwice()).isEmpty();

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
    assertThat(pollTwice()).singleElement().asString().contains("chmod 600");
  }

  /** Asserts that neither a running node nor a starting one uses a node file with this text. */
  private void assertRefused(String nodeFileText, String expectedMessage) throws IOException {
    Object context = credentials.getCertificate().getHttpContext();
    Files.writeString(directory.getNodeFile(NODE_NAME), nodeFileText);

    assertThat(pollTwice()).singleElement().asString().contains(expectedMessage);
    assertThat(credentials.getCertificate().getHttpContext()).isSameAs(context);
    assertThatThrownBy(() -> new NodeCredentials(directory, NODE_NAME))
        .hasMessageContaining(expectedMessage);
  }

  private List<String> pollTwice() {
    credentials.pollFiles(Instant.now());
    return credentials.pollFiles(Instant.now());
  }

  private CredentialDirectory createDirectory(String name) throws Exception {
    CredentialDirectory created = new CredentialDirectory(root.resolve(name));
    created.create(TestClusters.createCombinedConfig());
    return created;
  }
}
