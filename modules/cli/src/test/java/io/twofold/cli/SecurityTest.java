package io.twofold.cli;

import static io.twofold.cli.SecuredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.client.ClientBuilder;
import io.twofold.client.Operations;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.configuration.credentials.SecretFiles;
import io.twofold.model.ClusterChange;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a node from the output of {@code init}, and calls it with right and wrong credentials. */
@Timeout(120)
class SecurityTest {
  private static final String HOST = "127.0.0.1";
  private static final String COLLECTION = "trips";
  private static final Operation PUT = Operations.putDocument(COLLECTION, "key", "{\"a\":1}");
  private static final Operation GET = Operations.getDocument(COLLECTION, "key", "");

  private static final int UNUSED_ADDRESS = (1 << 20) - 1;

  @TempDir static Path directory;
  private static int basePort;
  private static CredentialDirectory own;
  private static CredentialDirectory foreign;
  private static NodeProcess node;

  private record CommandResult(int exitStatus, String errorText) {}

  @BeforeAll
  static void startNode() throws Exception {
    basePort = Ports.findRandomFreeRange();
    own = initialize("own");
    foreign = initialize("foreign");
    Path configFile = getConfigFile(own);
    assertThat(
            run("issue", "token", "--config", configFile, "--name", "billing", "--right", "write")
                .exitStatus)
        .isZero();
    ClusterConfig config = ConfigFile.read(configFile);
    NodeSecurity security = NodeSecurity.load(configFile, config, HOST, HOST);
    node =
        NodeProcess.start(
            config,
            config.nodes().getFirst(),
            HOST,
            security,
            ConfigFile.getDataDirectory(configFile, HOST),
            1);
    try (TwofoldClient admin = buildClient(own, "admin").connect()) {
      while (!admin.await(admin.getStatus()).isHealthy()) {
        Thread.sleep(50);
      }
      admin.createCollection(COLLECTION);
    }
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @Test
  void grantsEachTokenItsRightAndNoMore() throws IOException {
    try (TwofoldClient writer = buildClient(own, "billing").connect();
        TwofoldClient reader = buildClient(own, "read").connect()) {
      assertThat(writer.transact("by-writer", PUT).status()).isEqualTo(Status.COMMITTED);
      assertRefused(() -> writer.createCollection("other"), ErrorCode.PERMISSION_DENIED);
      assertRefused(
          () ->
              writer.await(writer.changeCluster(new ClusterChange.Recover(List.of("any"), false))),
          ErrorCode.PERMISSION_DENIED);
      assertThat(reader.read(GET)).hasSize(1);
      for (TwofoldClient client : List.of(writer, reader)) {
        assertThat(client.submit(new Request.DisableFeed(null)).join().error().code())
            .isEqualTo(ErrorCode.PERMISSION_DENIED);
        assertRefused(() -> client.getFeed().read("unknown", 0), ErrorCode.MALFORMED);
      }
      try (Snapshot snapshot = reader.openSnapshot()) {
        assertThat(snapshot.read(GET)).isEqualTo(reader.read(GET));
      }
      assertThat(reader.transact("by-reader", PUT).error().code())
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
      assertThat(reader.getOutcome("by-reader").status()).isEqualTo(Status.UNDECIDED);
    }
  }

  @Test
  void refusesAGrpcClientWithoutAValidToken() {
    assertRefused(
        () -> buildAnonymousClient().caFile(own.getCaFile()).connect(), ErrorCode.UNAUTHENTICATED);
    assertRefused(
        () -> buildClient(foreign, "admin").caFile(own.getCaFile()).connect(),
        ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void givesAPlainTextGrpcClientNothing() {
    assertRefused(
        () -> buildAnonymousClient().timeout(Duration.ofSeconds(1)).connect(),
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void sendsNoTokenToANodeOfAnotherAuthority() {
    assertRefused(
        () ->
            buildClient(own, "admin")
                .caFile(foreign.getCaFile())
                .timeout(Duration.ofSeconds(1))
                .connect(),
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void checksTokensOnEveryHttpsRouteButHealth() throws Exception {
    String readToken = SecretFiles.read(own.getTokenFile("read"));
    for (String path : List.of("/v1/status", "/v1/tables", "/v1/collections", "/metrics")) {
      assertThat(sendHttp("https", "GET", path, null)).as(path).isEqualTo(401);
      assertThat(sendHttp("https", "GET", path, "wrong")).as(path).isEqualTo(401);
      assertThat(sendHttp("https", "GET", path, readToken)).as(path).isEqualTo(200);
    }
    assertThat(sendHttp("https", "DELETE", "/v1/collections/" + COLLECTION, readToken))
        .isEqualTo(403);
    assertThat(sendHttp("https", "GET", "/health", null)).isEqualTo(200);
    assertThatThrownBy(() -> sendHttp("http", "GET", "/health", null))
        .isInstanceOf(IOException.class);
  }

  @Test
  void tokenIsAddedAndRevokedOnAnOpenStreamWithoutARestart() throws Exception {
    Path hashFile = own.directory().resolve("token-hashes");
    String hashesWithoutToken = Files.readString(hashFile);
    run(
        "issue",
        "token",
        "--config",
        getConfigFile(own),
        "--name",
        "temporary",
        "--right",
        "write");
    String token = SecretFiles.read(own.getTokenFile("temporary"));
    Files.delete(own.getTokenFile("temporary"));
    waitUntil(() -> sendHttp("https", "GET", "/v1/status", token) == 200);
    try (TwofoldClient client = buildClient(own, "read").token(token).connect()) {
      assertThat(client.transact("before-revocation", PUT).status()).isEqualTo(Status.COMMITTED);

      Files.writeString(hashFile, hashesWithoutToken);
      waitUntil(() -> sendHttp("https", "GET", "/v1/status", token) == 401);

      assertThat(client.transact("after-revocation", PUT).error().code())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void renewedCertificateReachesBothClientPortsWithoutARestart() throws Exception {
    Object oldCertificate = fetchCertificate(basePort + 2);

    run("issue", "certificate", "--config", getConfigFile(own), "--name", HOST);

    for (int port : List.of(basePort + 1, basePort + 2)) {
      waitUntil(() -> !fetchCertificate(port).equals(oldCertificate));
    }
    assertThat(
            (long)
                node.runtime()
                    .meters()
                    .get("twofold.certificate.expiry.timestamp.seconds")
                    .gauge()
                    .value())
        .isEqualTo(own.loadNodeCertificate(HOST).getExpiryTime().getEpochSecond());
  }

  @Test
  void renewedCertificateKeepsItsAliasesUntilTheyAreRemoved() throws Exception {
    CredentialDirectory credentials = initialize("aliases");

    assertThat(renewCertificate(credentials, "--alias=first.example"))
        .containsExactly(HOST, "first.example");
    assertThat(renewCertificate(credentials, "--alias=second.example"))
        .containsExactly(HOST, "first.example", "second.example");
    assertThat(renewCertificate(credentials, "--remove-alias=first.example"))
        .containsExactly(HOST, "second.example");
  }

  @Test
  void certificateOmitsTheTrailingDotOfAHost() throws Exception {
    CredentialDirectory credentials = initialize("absolute");

    for (int renewalCount = 0; renewalCount < 2; renewalCount++) {
      assertThat(renewCertificate(credentials, "--alias=db1.example."))
          .containsExactly(HOST, "db1.example");
    }
  }

  @Test
  void directoryOfASecuredClusterGetsNoAdviceToStartALocalOne() throws Exception {
    CommandRun status = CommandRun.run("status", "--dir", initialize("secured").directory());

    status.assertFailure("--connect " + HOST);
    assertThat(status.errorOutput()).doesNotContain("local start");
  }

  private static List<String> renewCertificate(CredentialDirectory credentials, String option)
      throws Exception {
    Path configFile = getConfigFile(credentials);
    assertThat(
            run("issue", "certificate", "--config", configFile, "--name", HOST, option).exitStatus)
        .isZero();
    return NodeCertificate.readCertificate(
            credentials.directory().resolve("nodes/" + HOST + ".pem"))
        .getSubjectAlternativeNames()
        .stream()
        .map(name -> name.get(1).toString())
        .toList();
  }

  @Test
  void removedNodesCertificateIsRefusedUnderAnyNodeId() throws Exception {
    ClusterConfig config = ConfigFile.read(getConfigFile(own));
    NodeConfig retired =
        new NodeConfig(
            1,
            "retired",
            List.of(Role.ROW),
            "zone",
            HOST,
            basePort + 3,
            basePort + 4,
            basePort + 5);
    ConfigFile.write(getConfigFile(own), config.withAddedNodes(List.of(retired)));
    run("issue", "certificate", "--config", getConfigFile(own), "--name", "retired");
    try (TwofoldClient admin = buildClient(own, "admin").connect();
        SystemRuntime peer =
            startRuntime(config.clusterId(), 20, own.loadNodeCertificate("retired"))) {
      peer.setPeerAddress(0, HOST, basePort);
      EventLoop loop = peer.loops().getFirst();
      loop.execute(() -> loop.scheduleRepeating(10, () -> loop.send(0, UNUSED_ADDRESS, _ -> {})));
      waitUntil(() -> peer.getPeerIdentities().containsKey(0));
      peer.setIdentity(peer.getPeerIdentities().get(0));
      BlockingQueue<Integer> senderIds = new LinkedBlockingQueue<>();
      node.runtime()
          .loops()
          .getFirst()
          .register(UNUSED_ADDRESS, (senderId, _) -> senderIds.add(senderId));
      assertThat(senderIds.take()).isEqualTo(20);
      Counter rejections = node.runtime().meters().counter("twofold.network.rejections");
      double rejectionCount = rejections.count();

      admin.await(admin.changeCluster(new ClusterChange.AddNodes(List.of(retired.toNewNode()))));
      admin.await(admin.changeCluster(new ClusterChange.RemoveNodes(List.of("retired"))));

      waitUntil(() -> rejections.count() >= rejectionCount + 3);
      CompletableFuture.runAsync(senderIds::clear, node.runtime().loops().getFirst()).join();
      waitUntil(() -> rejections.count() >= rejectionCount + 5);
      assertThat(senderIds).isEmpty();
    }
    Files.delete(own.directory().resolve("nodes/retired.pem"));
  }

  @Test
  void refusalsCarryTheirRequiredHeaders() throws Exception {
    assertThat(
            fetchHttp("https", "GET", "/v1/status", null).headers().firstValue("www-authenticate"))
        .contains("Bearer realm=\"twofold\"");
    assertThat(fetchHttp("https", "DELETE", "/v1/tables", null).headers().firstValue("allow"))
        .contains("GET, HEAD, POST");
  }

  @Test
  void acceptsOnlyPeersWithACertificateOfTheCluster() throws Exception {
    NodeCertificate member = own.loadNodeCertificate(HOST);
    // This one trusts the receiver, so that only the receiver's check can stop it.
    NodeCertificate foreignCertificate =
        new NodeCertificate(own.getCaFile(), foreign.loadNodeCertificate(HOST).nodeFile(), _ -> {});
    BlockingQueue<Integer> senderIds = new LinkedBlockingQueue<>();
    try (SystemRuntime receiver = startRuntime(10, member);
        SystemRuntime plainSender = startRuntime(11, null);
        SystemRuntime foreignSender = startRuntime(12, foreignCertificate);
        SystemRuntime memberSender = startRuntime(13, member)) {
      receiver.loops().getFirst().register(1, (senderId, _) -> senderIds.add(senderId));
      for (SystemRuntime sender : List.of(plainSender, foreignSender, memberSender)) {
        sender.setPeerAddress(10, HOST, receiver.getPeerPort());
        EventLoop loop = sender.loops().getFirst();
        loop.execute(
            () ->
                loop.scheduleRepeating(10, () -> loop.send(10, 1, writer -> writer.writeByte(0))));
      }
      Counter rejections = receiver.meters().counter("twofold.network.rejections");
      while (rejections.count() < 6) {
        assertThat(senderIds.take()).isEqualTo(13);
      }
      assertThat(senderIds).isSubsetOf(13);
    }
  }

  @Test
  void writesSecretsForTheOwnerAlone() throws IOException {
    try (Stream<Path> secrets = Files.list(own.directory().resolve("secrets"));
        Stream<Path> nodes = Files.list(own.directory().resolve("nodes"))) {
      assertThat(Stream.concat(secrets, nodes))
          .hasSize(6)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
    assertThat(Files.readString(own.directory().resolve("token-hashes")))
        .doesNotContain(SecretFiles.read(own.getTokenFile("admin")));
  }

  @Test
  void refusesAKeyThatOtherUsersCanRead() throws IOException {
    CredentialDirectory exposed = initialize("exposed");
    Files.setPosixFilePermissions(
        exposed.loadNodeCertificate(HOST).nodeFile(), PosixFilePermissions.fromString("rw-r--r--"));

    assertThatThrownBy(() -> exposed.loadNodeCertificate(HOST)).hasMessageContaining("chmod 600");
  }

  @Test
  void needsCredentialsToListenOffLoopback() throws IOException {
    ClusterConfig config = TestClusters.createCombinedConfig();
    Path configFile = directory.resolve("cluster.yaml");

    assertThat(NodeSecurity.load(configFile, config, "node-0", HOST).certificate()).isNull();
    assertThatThrownBy(() -> NodeSecurity.load(configFile, config, "node-0", "0.0.0.0"))
        .hasMessageContaining("ca.pem is missing");
  }

  @Test
  void neverOverwritesAnAuthorityOrAToken() {
    assertThat(run("init", "--dir", own.directory(), "--hosts", "a,b,c").errorText)
        .contains("already exists");
    assertThat(
            run(
                    "issue",
                    "token",
                    "--config",
                    getConfigFile(own),
                    "--name",
                    "admin",
                    "--right",
                    "read")
                .errorText)
        .contains("already exists");
  }

  @Test
  void writesNothingForAnInvalidLayout() {
    Path target = directory.resolve("invalid");

    CommandResult result = run("init", "--dir", target, "--hosts", "a,b");

    assertThat(result.errorText).contains("replicas is 3, but 2 nodes");
    assertThat(target).doesNotExist();
  }

  private static CredentialDirectory initialize(String name) {
    Path target = directory.resolve(name);
    CommandResult result =
        run(
            "init",
            "--dir",
            target,
            "--hosts=" + HOST,
            "--replicas=1",
            "--base-port=" + basePort,
            "--coordinator-shards=1",
            "--row-shards=1",
            "--document-shards=1",
            "--set=witness_directory=" + directory);
    assertThat(result.exitStatus).as(result.errorText).isZero();
    return new CredentialDirectory(target);
  }

  private static Path getConfigFile(CredentialDirectory credentials) {
    return credentials.directory().resolve("cluster.yaml");
  }

  private static CommandResult run(Object... arguments) {
    StringWriter errorText = new StringWriter();
    int exitStatus =
        Main.createCommandLine()
            .setErr(new PrintWriter(errorText, true))
            .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitStatus, errorText.toString());
  }

  private static ClientBuilder buildAnonymousClient() {
    return TwofoldClient.builder(List.of(HOST + ":" + (basePort + 1)));
  }

  private static ClientBuilder buildClient(CredentialDirectory credentials, String tokenName)
      throws IOException {
    return buildAnonymousClient()
        .caFile(credentials.getCaFile())
        .token(SecretFiles.read(credentials.getTokenFile(tokenName)));
  }

  private static void assertRefused(ThrowingCallable call, ErrorCode expectedCode) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            TwofoldException.class,
            refusal -> assertThat(refusal.getError().code()).isEqualTo(expectedCode));
  }

  private static Object fetchCertificate(int port) throws Exception {
    try (SSLSocket socket =
        (SSLSocket)
            SecuredCluster.createSslContext(own.getCaFile())
                .getSocketFactory()
                .createSocket(HOST, port)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static SystemRuntime startRuntime(int nodeId, NodeCertificate certificate)
      throws IOException {
    return startRuntime("peers", nodeId, certificate);
  }

  private static SystemRuntime startRuntime(
      String clusterId, int nodeId, NodeCertificate certificate) throws IOException {
    return SystemRuntime.start(
        new SystemRuntime.Options(
            clusterId,
            nodeId,
            HOST,
            0,
            directory.resolve("peer-" + nodeId),
            1,
            new SimpleMeterRegistry(),
            Settings.DEFAULTS.with("witness_directory", directory.toString()),
            certificate));
  }

  private static int sendHttp(String scheme, String method, String path, String token)
      throws Exception {
    return fetchHttp(scheme, method, path, token).statusCode();
  }

  private static HttpResponse<Void> fetchHttp(
      String scheme, String method, String path, String token) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(scheme + "://" + HOST + ":" + (basePort + 2) + path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(SecuredCluster.createSslContext(own.getCaFile()))
            .build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding());
    }
  }
}
