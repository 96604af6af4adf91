package io.twofold.cli.security;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.RuntimeSettings;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.placement.ReplicaCount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twofold init}. */
@Command(
    name = "init",
    description = {
      "Write the configuration, certificates and tokens of a cluster on separate machines.",
      "Each host runs one node with the roles that it is listed under. Write HOST@ZONE to keep the"
          + " replicas of a shard in different zones."
    })
@SuppressWarnings({"NullAway.Init", "InlineFormatString"})
public final class InitCommand implements Callable<Integer> {
  private static final String NEXT_STEPS =
      """
      Wrote the configuration of %d nodes to %s.
      1. Copy cluster.yaml, %sca.pem, token-hashes and nodes/HOST.pem to each host. Keep secrets/ here.
      2. On each host, run: twofold node --config cluster.yaml --name HOST
      3. Once, on %s, run: twofold cluster found --config cluster.yaml --name %<s
      4. Give each application ca.pem and a token from secrets/.
      """;

  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "D", description = "Where to write.")
  private Path directory;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Hosts with all roles.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--coordinator-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Coordinator hosts.")
  private List<String> coordinatorHosts = new ArrayList<>();

  @Option(names = "--row-hosts", split = ",", paramLabel = "HOST", description = "Row store hosts.")
  private List<String> rowHosts = new ArrayList<>();

  @Option(
      names = "--document-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Document store hosts.")
  private List<String> documentHosts = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "P for peers, P+1 for gRPC and P+2 for HTTPS. Default: ${DEFAULT-VALUE}.")
  private int basePort = 7400;

  @Option(
      names = "--coordinator-shards",
      paramLabel = "N",
      description = "Default: 2 for each coordinator host, and at least 6.")
  private @Nullable Integer coordinatorShards;

  @Option(names = "--row-shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int rowShards = 16;

  @Option(names = "--document-shards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int documentShards = 32;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "5, 3, or 1 on a single host. Default: 5 if the hosts and zones of each role permit it, or else 3.")
  private @Nullable Integer replicas;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a setting.")
  private Map<String, String> overrides = new TreeMap<>();

  @Mixin private DatabaseOptions databases;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Path configFile = directory.resolve("cluster.yaml");
    if (Files.exists(configFile)) {
      throw new CommandException(configFile + " already exists");
    }
    ClusterConfig config = createConfig();
    ConfigFile.validate(config);
    CredentialDirectory.locateBeside(configFile).create(config);
    DatabaseUrls urls = databases.getUrls();
    urls.writeBeside(configFile);
    DataDirectory.locateFirst(configFile, config).requestBootstrapInPlace();
    ConfigFile.write(configFile, config);
    spec.commandLine()
        .getErr()
        .print(
            NEXT_STEPS.formatted(
                config.nodes().size(),
                configFile,
                urls.isEmpty() ? "" : DatabaseUrls.FILE_NAME + ", ",
                config.nodes().getFirst().name()));
    spec.commandLine().getErr().flush();
    return 0;
  }

  private ClusterConfig createConfig() {
    Map<String, Set<Role>> rolesByHost = new LinkedHashMap<>();
    addRoles(rolesByHost, hosts, Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    addRoles(rolesByHost, coordinatorHosts, Role.COORDINATOR);
    addRoles(rolesByHost, rowHosts, Role.ROW);
    addRoles(rolesByHost, documentHosts, Role.DOCUMENT);
    if (hosts.isEmpty() && coordinatorHosts.isEmpty()) {
      throw new CommandException("name the machines with --hosts, or with the option of each role");
    }
    List<NodeConfig> nodes = new ArrayList<>();
    rolesByHost.forEach((host, roles) -> nodes.add(createNode(nodes.size(), host, roles)));
    int coordinatorCount =
        (int) nodes.stream().filter(node -> node.canHold(Role.COORDINATOR)).count();
    ShardCounts shardCounts =
        new ShardCounts(
            Objects.requireNonNullElse(coordinatorShards, Math.max(6, 2 * coordinatorCount)),
            rowShards,
            documentShards);
    overrides.putIfAbsent(RuntimeSettings.SECURITY.key(), "tls");
    return new ClusterConfig(
        UUID.randomUUID().toString(),
        shardCounts,
        chooseReplicaCount(nodes),
        nodes,
        databases.getUrls().addServerCounts(new Settings(overrides)));
  }

  private int chooseReplicaCount(List<NodeConfig> nodes) {
    int count =
        Objects.requireNonNullElse(
            replicas, ReplicaCount.findFoundingError(5, nodes).isEmpty() ? 5 : 3);
    ReplicaCount.findFoundingError(count, nodes)
        .ifPresent(
            error -> {
              throw new CommandException(error);
            });
    return count;
  }

  private static void addRoles(
      Map<String, Set<Role>> rolesByHost, List<String> hosts, Role... roles) {
    for (String host : hosts) {
      rolesByHost.computeIfAbsent(host, _ -> EnumSet.noneOf(Role.class)).addAll(List.of(roles));
    }
  }

  private NodeConfig createNode(int id, String hostAndZone, Set<Role> roles) {
    String[] parts = hostAndZone.split("@", 2);
    String host = parts[0];
    // A name cannot start with a hyphen, and 0::1 is the same address as ::1.
    String name = (host.startsWith("::") ? "0" + host : host).replace(':', '-');
    String zone = parts.length == 2 ? parts[1] : name;
    return new NodeConfig(
        id, name, List.copyOf(roles), zone, host, basePort, basePort + 1, basePort + 2);
  }
}
