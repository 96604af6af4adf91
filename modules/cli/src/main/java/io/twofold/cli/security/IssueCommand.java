package io.twofold.cli.security;

import io.twofold.cli.ConfigOption;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.server.access.Permission;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twofold issue}. */
@Command(name = "issue", description = "Issue a node's certificate or a client's token.")
@SuppressWarnings("NullAway.Init")
public final class IssueCommand {

  @Spec private CommandSpec spec;

  @Command(name = "certificate", description = "Create or renew the certificate of a node.")
  void issueCertificate(
      @Mixin ConfigOption config,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "N",
              description = "The node's name in that file.")
          String name,
      @Option(
              names = "--alias",
              paramLabel = "HOST",
              description = "Another name that clients may use for it.")
          @Nullable List<String> aliases)
      throws IOException, GeneralSecurityException {
    List<String> hosts = new ArrayList<>(aliases == null ? List.of() : aliases);
    hosts.addFirst(ConfigFile.getNode(config.readConfig(), name).host());
    Path file =
        CredentialDirectory.locateBeside(config.getFile()).issueNodeCertificate(name, hosts);
    report("Wrote " + file + ". Copy it to the node, which loads it without a restart.");
  }

  @Command(name = "token", description = "Create a token.")
  void issueToken(
      @Mixin ConfigOption config,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "N",
              description = "The token's name.")
          String name,
      @Option(
              names = "--right",
              required = true,
              paramLabel = "RIGHT",
              description = "read, write or admin.")
          Permission right)
      throws IOException {
    Path file = CredentialDirectory.locateBeside(config.getFile()).issueToken(name, right);
    report("Wrote " + file + ". Copy token-hashes to every node; they load it without a restart.");
  }

  private void report(String message) {
    spec.commandLine().getErr().println(message);
  }
}
