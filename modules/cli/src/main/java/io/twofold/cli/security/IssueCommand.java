package io.twofold.cli.security;

import static java.util.Objects.requireNonNullElse;

import io.twofold.cli.ConfigOption;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.AuthorityRotation;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.model.Priority;
import io.twofold.model.StoreName;
import io.twofold.server.access.Permission;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code twofold issue}. */
@Command(
    name = "issue",
    description = "Issue a node's certificate, a client's token or a new authority.")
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
          @Nullable List<String> aliases,
      @Option(
              names = "--remove-alias",
              paramLabel = "HOST",
              description = "A name of the present certificate that the new one omits.")
          @Nullable List<String> removedAliases)
      throws IOException, GeneralSecurityException {
    CredentialDirectory credentials = CredentialDirectory.locateBeside(config.getFile());
    SequencedSet<String> hosts = new LinkedHashSet<>(credentials.listNodeHosts(name));
    hosts.addAll(requireNonNullElse(aliases, List.of()));
    hosts.removeAll(requireNonNullElse(removedAliases, List.of()));
    hosts.addFirst(ConfigFile.getNode(config.readConfig(), name).host());
    Path file = credentials.issueNodeCertificate(name, List.copyOf(hosts));
    report(
        "Wrote %s for %s. Copy it to the node, which loads it without a restart."
            .formatted(file, String.join(", ", hosts)));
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
          Permission right,
      @Option(
              names = "--tables",
              split = ",",
              paramLabel = "TABLE",
              description = "Limit the token to these tables, and those of --collections.")
          @Nullable List<String> tables,
      @Option(
              names = "--collections",
              split = ",",
              paramLabel = "COLLECTION",
              description = "Limit the token to these collections, and those of --tables.")
          @Nullable List<String> collections,
      @Option(
              names = "--id-prefix",
              paramLabel = "PREFIX",
              description =
                  "With --tables or --collections: limit its transaction ids to these prefixes. Default: the name and a slash.")
          @Nullable List<String> givenIdPrefixes,
      @Option(
              names = "--priority",
              paramLabel = "PRIORITY",
              defaultValue = "normal",
              description = "normal, or background: its transactions get only spare capacity.")
          Priority priority)
      throws IOException {
    List<StoreName> stores = new ArrayList<>();
    Stream.ofNullable(tables).flatMap(List::stream).map(StoreName::ofTable).forEach(stores::add);
    Stream.ofNullable(collections)
        .flatMap(List::stream)
        .map(StoreName::ofCollection)
        .forEach(stores::add);
    if (stores.isEmpty() && (tables != null || collections != null)) {
      throw new CommandException("--tables and --collections name no store");
    }
    List<String> idPrefixes =
        Objects.requireNonNullElse(
            givenIdPrefixes, stores.isEmpty() ? List.of() : List.of(name + "/"));
    Path file =
        CredentialDirectory.locateBeside(config.getFile())
            .issueToken(name, right, stores, idPrefixes, priority);
    if (!idPrefixes.isEmpty()) {
      report("The token's transaction ids must start with " + String.join(" or ", idPrefixes));
    }
    report("Wrote " + file + ". Copy token-hashes to every node; they load it without a restart.");
  }

  enum RotationStep {
    ADD,
    SWITCH,
    RETIRE
  }

  @Command(
      name = "authority",
      description = "Replace the certificate authority, one step at a time.")
  void issueAuthority(
      @Mixin ConfigOption config,
      @Parameters(paramLabel = "STEP", description = "add, then switch, then retire.")
          RotationStep step)
      throws IOException, GeneralSecurityException {
    CredentialDirectory credentials = CredentialDirectory.locateBeside(config.getFile());
    AuthorityRotation rotation = new AuthorityRotation(credentials);
    switch (step) {
      case ADD -> {
        rotation.addAuthority(config.readConfig().clusterId());
        report(
            "ca.pem has a second authority. Copy it to every node and client, then run 'switch'.");
      }
      case SWITCH -> {
        rotation.switchAuthority();
        report("Reissued the files in nodes/. Copy each to its node, then run 'retire'.");
        for (NodeConfig node : config.readConfig().nodes()) {
          if (credentials.listNodeHosts(node.name()).isEmpty()) {
            report(
                "nodes/ has no file of %s. Unless that node was removed, run `twofold issue certificate` for it before 'retire'."
                    .formatted(node.name()));
          }
        }
      }
      case RETIRE -> {
        rotation.retireAuthority();
        report("ca.pem has only the new authority. Copy it to every node and client.");
      }
    }
  }

  private void report(String message) {
    spec.commandLine().getErr().println(message);
  }
}
