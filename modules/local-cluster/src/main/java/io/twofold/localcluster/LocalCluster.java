package io.twofold.localcluster;

import io.twofold.bench.NodeProcesses;
import io.twofold.client.ClientBuilder;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.TransactionService;
import io.twofold.runtime.process.Signal;
import io.twofold.runtime.process.Waiting;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A cluster whose nodes are processes on this machine. All its state is in one directory: {@code
 * cluster.yaml}, and {@code data/}, {@code logs/} and {@code run/} with an entry for each node.
 */
public final class LocalCluster implements NodeProcesses {
  public static final String CONFIG_FILE_NAME = "cluster.yaml";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration DIAGNOSIS_INTERVAL = Duration.ofSeconds(4);

  private final Path configFile;
  private final ClusterConfig config;
  private final boolean exitsWithThisProcess;

  /** Shared with the instances that are derived from this one. */
  private final Map<String, Installation> installationsByNode;

  private LocalCluster(
      Path configFile,
      ClusterConfig config,
      boolean exitsWithThisProcess,
      Map<String, Installation> installationsByNode) {
    this.installationsByNode = installationsByNode;
    this.configFile = configFile;
    this.config = config;
    this.exitsWithThisProcess = exitsWithThisProcess;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(CONFIG_FILE_NAME));
  }

  /** Writes the configuration of a new cluster. No node is started. */
  public static LocalCluster create(Path directory, ClusterConfig config) {
    ConfigFile.validate(config);
    if (exists(directory) || Files.exists(directory.resolve("data"))) {
      throw new CommandException(
          directory + " already holds " + CONFIG_FILE_NAME + " or data; choose another directory");
    }
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the cluster's directory", e);
    }
    ConfigFile.write(directory.resolve(CONFIG_FILE_NAME), config);
    DataDirectory.locateFirst(directory.resolve(CONFIG_FILE_NAME), config)
        .requestBootstrap(BootstrapRequest.NO_DEADLINE);
    return open(directory);
  }

  /**
   * Waits until no other command changes the cluster, and excludes them until the result is closed.
   */
  public static Closeable lockDirectory(Path directory) throws IOException {
    FileChannel file =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      System.err.println("Waiting for another `twofold local` command in " + directory + ".");
      file.lock();
    }
    return file;
  }

  public static void requireExists(Path directory) {
    if (!exists(directory)) {
      throw new CommandException(
          "%s holds no cluster; create one with `twofold local start --dir %s`"
              .formatted(directory, directory));
    }
  }

  public static LocalCluster open(Path directory) {
    requireExists(directory);
    try {
      Path configFile = directory.toRealPath().resolve(CONFIG_FILE_NAME);
      return new LocalCluster(
          configFile, ConfigFile.read(configFile), false, new ConcurrentHashMap<>());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the cluster's directory", e);
    }
  }

  /** Returns this cluster, set to start nodes that exit when this process does. */
  public LocalCluster bindToThisProcess() {
    return new LocalCluster(configFile, config, true, installationsByNode);
  }

  /** Stores a configuration, which may differ from the current one only while no node runs. */
  public LocalCluster reconfigure(ClusterConfig newConfig) {
    if (!newConfig.equals(config)) {
      if (isAnyNodeRunning()) {
        throw new CommandException("stop the cluster with `twofold local stop` to change settings");
      }
      ConfigFile.write(configFile, newConfig);
    }
    return new LocalCluster(configFile, newConfig, exitsWithThisProcess, installationsByNode);
  }

  /** Returns whether each node's data directory holds restored checkpoints, and no log yet. */
  public boolean isFreshlyRestored() {
    return listNodes().stream()
        .map(LocalNode::getDataDirectory)
        .allMatch(
            data ->
                Files.exists(data.resolve("checkpoints")) && Files.notExists(data.resolve("log")));
  }

  /** Appends nodes to the configuration, starts them and adds them to the running cluster. */
  public LocalCluster addNodes(int coordinatorNodes, int rowNodes, int documentNodes) {
    ClusterConfig extended = LocalLayout.extend(config, coordinatorNodes, rowNodes, documentNodes);
    List<NodeConfig> added =
        extended.nodes().subList(config.nodes().size(), extended.nodes().size());
    LocalCluster grown =
        new LocalCluster(configFile, extended, exitsWithThisProcess, installationsByNode);
    try (TwofoldClient client = connect()) {
      ConfigFile.write(configFile, extended);
      // Members first: if a node fails to start, a later `local start` completes the change.
      client.await(
          client.changeCluster(
              new ClusterChange.AddNodes(added.stream().map(NodeConfig::toNewNode).toList())));
    }
    added.forEach(node -> grown.start(node.name()));
    return grown;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getConfigFile() {
    return configFile;
  }

  public List<String> listNodeNames() {
    return config.nodes().stream().map(NodeConfig::name).toList();
  }

  @Override
  public Path getDataDirectory(String nodeName) {
    return getNode(nodeName).getDataDirectory();
  }

  public Path getLogFile(String nodeName) {
    return getNode(nodeName).getLogFile();
  }

  /** Returns the configured nodes, except those that are known to be removed. */
  public List<NodeConfig> listMembers() {
    return listMemberNodes().stream().map(LocalNode::config).toList();
  }

  private List<LocalNode> listMemberNodes() {
    return listNodes().stream().filter(node -> !node.isRemoved()).toList();
  }

  public List<String> listGrpcAddresses() {
    return listMembers().stream()
        .filter(node -> node.canHold(Role.COORDINATOR))
        .map(node -> node.host() + ":" + node.grpcPort())
        .toList();
  }

  /** Connects to the running cluster. The caller closes the client. */
  public TwofoldClient connect() {
    return createClientBuilder().connect();
  }

  @Override
  public <T> T callWithNewClient(Function<TransactionService, T> task) {
    try (TwofoldClient client = connect()) {
      return task.apply(client);
    }
  }

  /** Returns a builder with the nodes' addresses, or throws if no node runs. */
  public ClientBuilder createClientBuilder() {
    if (NodeSecurity.isEnabled(config)) {
      throw new CommandException(
          "%s describes a cluster with TLS, which --dir cannot reach; use --connect %s with --ca-file and --token-file"
              .formatted(configFile, listGrpcAddresses().getFirst()));
    }
    if (!isAnyNodeRunning()) {
      throw new CommandException(
          "the cluster is stopped; start it with `twofold local start --dir %s`"
              .formatted(configFile.getParent()));
    }
    return TwofoldClient.builder(listGrpcAddresses());
  }

  /** Ends any partition, starts each stopped node, and waits until every shard serves. */
  public void startAll() {
    if (Files.notExists(configFile.resolveSibling("data"))) {
      throw new CommandException(
          "%s is missing; put it back, or delete %s to create a new cluster"
              .formatted(configFile.resolveSibling("data"), configFile.getParent()));
    }

    healNetwork();
    listMembers().forEach(node -> start(node.name()));
    awaitReady();
  }

  /**
   * Waits until every node sees a leader for every shard, or throws if a node exits or an operator
   * must act.
   */
  public void awaitReady() {
    awaitReady(listNodeNames());
  }

  /** Like {@link #awaitReady()}, but ignores all nodes other than {@code nodeNames}. */
  public void awaitReady(List<String> nodeNames) {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      BooleanSupplier isReady =
          () -> {
            List<LocalNode> nodes =
                listMemberNodes().stream()
                    .filter(node -> nodeNames.contains(node.config().name()))
                    .toList();
            nodes.forEach(LocalCluster::requireRunning);
            return nodes.stream().allMatch(node -> isServing(http, node.config()));
          };
      StartDiagnosis diagnosis = new StartDiagnosis();
      long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
      while (!Waiting.waitUntil(DIAGNOSIS_INTERVAL, isReady)) {
        LocalMembership.reconcileNodes(listMemberNodes(), listGrpcAddresses());
        Optional<String> warning = diagnosis.findPermanentWarning(listGrpcAddresses());
        if (warning.isPresent() || System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              "%s; see `twofold status` and the logs in %s"
                  .formatted(
                      warning.orElse(
                          "some shards do not serve after " + START_TIMEOUT.toSeconds() + " s"),
                      configFile.resolveSibling("logs")));
        }
      }
    }
  }

  /** Stops every node gracefully. */
  public void stopAll() {
    for (LocalNode node : listNodes()) {
      node.findProcess().ifPresent(ProcessHandle::destroy);
      node.sendSignal(Signal.CONT);
    }
    listNodes().forEach(LocalNode::awaitExit);
  }

  /** Sends SIGKILL to every node at once. */
  public void killAll() {
    listNodes().stream()
        .flatMap(node -> node.findProcess().stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    listNodes().forEach(LocalNode::awaitExit);
  }

  @Override
  public Optional<ProcessHandle> findProcess(String nodeName) {
    return getNode(nodeName).findProcess();
  }

  /** Selects the build of the node's next start. */
  public void setInstallation(String nodeName, Installation installation) {
    installationsByNode.put(nodeName, installation);
  }

  @Override
  public void start(String nodeName) {
    if (findProcess(nodeName).isPresent()) {
      return;
    }
    InterruptCore.excludeFromAffinity(); // The node inherits that.
    MachineSize machine = MachineSize.detect();
    int nodeCount = config.nodes().size();
    List<String> nodeOptions = new ArrayList<>();
    nodeOptions.add(
        "--loops="
            + (hasExternalDocuments(nodeName)
                ? machine.getExternalDocumentLoopCount(nodeCount)
                : machine.getLoopCount(nodeCount)));
    nodeOptions.add("--blocked-peers-file=" + getNode(nodeName).getBlockedPeersFile().path());
    if (exitsWithThisProcess) {
      nodeOptions.add("--exit-with-process=" + ProcessHandle.current().pid());
    }
    getNode(nodeName)
        .start(
            installationsByNode.getOrDefault(nodeName, Installation.CURRENT),
            machine.listJavaOptions(nodeCount),
            nodeOptions);
  }

  private boolean hasExternalDocuments(String nodeName) {
    return config.settings().get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0
        && config.nodes().stream()
            .anyMatch(node -> node.name().equals(nodeName) && node.roles().contains(Role.DOCUMENT));
  }

  @Override
  public void stop(String nodeName) {
    findProcess(nodeName).ifPresent(ProcessHandle::destroy);
    getNode(nodeName).awaitExit();
  }

  @Override
  public void kill(String nodeName) {
    findProcess(nodeName).ifPresent(ProcessHandle::destroyForcibly);
    getNode(nodeName).awaitExit();
  }

  @Override
  public void pause(String nodeName) {
    getNode(nodeName).sendSignal(Signal.STOP);
  }

  @Override
  public void resume(String nodeName) {
    getNode(nodeName).sendSignal(Signal.CONT);
  }

  /** Drops what a node sends to the given nodes, in place of what was dropped before. */
  public void blockMessages(String senderName, Collection<String> receiverNames) {
    getNode(senderName)
        .getBlockedPeersFile()
        .write(
            receiverNames.stream()
                .filter(name -> !name.equals(senderName))
                .map(name -> getNode(name).config().id())
                .toList());
  }

  @Override
  public void partition(List<String> side) {
    List<String> otherSide = listNodeNames().stream().filter(name -> !side.contains(name)).toList();
    side.forEach(name -> blockMessages(name, otherSide));
    otherSide.forEach(name -> blockMessages(name, side));
  }

  @Override
  public void cutLinks(String nodeName, List<String> peerNames) {
    peerNames.forEach(name -> blockMessages(name, List.of(nodeName)));
    blockMessages(nodeName, peerNames);
  }

  @Override
  public void healNetwork() {
    partition(List.of());
  }

  private boolean isAnyNodeRunning() {
    return listNodes().stream().anyMatch(node -> node.findProcess().isPresent());
  }

  private LocalNode getNode(String nodeName) {
    return new LocalNode(configFile, ConfigFile.getNode(config, nodeName));
  }

  private List<LocalNode> listNodes() {
    return config.nodes().stream().map(node -> new LocalNode(configFile, node)).toList();
  }

  private static void requireRunning(LocalNode node) {
    if (node.findProcess().isEmpty()) {
      throw new CommandException(
          "%s exited. The end of %s:%n%s"
              .formatted(node.config().name(), node.getLogFile(), node.readLogTail()));
    }
  }

  /**
   * A full cluster is unhealthy, but must start so that its data can be deleted. A removed node
   * sees the shards serve too, and waits for {@link LocalMembership}.
   */
  private static boolean isServing(HttpClient http, NodeConfig node) {
    return hasResponse(http, node, "/health", body -> body.contains("\"serving\":true"))
        && hasResponse(http, node, "/ready", body -> !body.contains("\"removed\":true"));
  }

  private static boolean hasResponse(
      HttpClient http, NodeConfig node, String path, Predicate<String> bodyCheck) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.host() + ":" + node.httpPort() + path))
            .timeout(Duration.ofSeconds(2))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle((response, failure) -> failure == null && bodyCheck.test(response.body()))
        .join();
  }
}
