package io.twofold.cli;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.configuration.credentials.SecretFiles;
import io.twofold.model.ClusterStatus;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Nodes with TLS in the test's process, each with its own copy of the operator's credentials. */
final class SecuredCluster implements AutoCloseable {
  private final CredentialDirectory credentials;
  private final List<String> hosts;
  private final int basePort = Ports.findRandomFreeRange();
  private final Map<String, NodeProcess> nodesByHost = new LinkedHashMap<>();

  SecuredCluster(Path directory, String... hosts) {
    this(directory, List.of(), hosts);
  }

  SecuredCluster(Path directory, List<String> initOptions, String... hosts) {
    this.credentials = new CredentialDirectory(directory);
    this.hosts = List.of(hosts);
    List<String> command =
        List.of(
            "init",
            "--dir=" + directory,
            "--hosts=" + String.join(",", hosts),
            "--replicas=" + hosts.length,
            "--base-port=" + basePort,
            "--coordinator-shards=1",
            "--row-shards=1",
            "--document-shards=1",
            "--set=witness_directory=" + directory);
    CommandRun.run(Stream.concat(command.stream(), initOptions.stream()).toArray()).assertSuccess();
  }

  CommandRun issue(String kind, String... arguments) {
    Object[] command = new Object[arguments.length + 3];
    System.arraycopy(new Object[] {"issue", kind, "--config=" + getConfigFile()}, 0, command, 0, 3);
    System.arraycopy(arguments, 0, command, 3, arguments.length);
    return CommandRun.run(command);
  }

  void startNodes() throws Exception {
    for (String host : hosts) {
      copyCredentials(host);
      restartNode(host);
    }
    waitUntilSettled();
  }

  void copyCredentials(String host) throws IOException {
    Files.createDirectories(getNodeDirectory(host).resolve("nodes"));
    List<String> names =
        new ArrayList<>(List.of("ca.pem", "token-hashes", "nodes/" + host + ".pem"));
    if (Files.exists(credentials.directory().resolve(DatabaseUrls.FILE_NAME))) {
      names.add(DatabaseUrls.FILE_NAME);
    }
    for (String name : names) {
      Files.copy(
          credentials.directory().resolve(name),
          getNodeDirectory(host).resolve(name),
          StandardCopyOption.REPLACE_EXISTING,
          StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  void stopNode(String host) {
    NodeProcess node = nodesByHost.remove(host);
    if (node != null) {
      node.close();
    }
  }

  void restartNode(String host) throws IOException {
    stopNode(host);
    ClusterConfig config = ConfigFile.read(getConfigFile());
    NodeSecurity security =
        NodeSecurity.load(getNodeDirectory(host).resolve("cluster.yaml"), config, host, host);
    nodesByHost.put(
        host,
        NodeProcess.start(
            config, ConfigFile.getNode(config, host), host, security, getDataDirectory(host), 1));
  }

  void waitUntilSettled() throws Exception {
    for (NodeProcess process : nodesByHost.values()) {
      waitUntil(() -> process.node().cluster().getStatus().join().isSettled());
    }
  }

  ClusterStatus getStatus(String host) {
    return nodesByHost.get(host).node().cluster().getStatus().join();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }

  Path getDataDirectory(String host) {
    return ConfigFile.getDataDirectory(getConfigFile(), host);
  }

  String getGrpcAddress(String host) {
    return host + ":" + (basePort + 1);
  }

  Path getCaFile() {
    return credentials.getCaFile();
  }

  TwofoldClient connect(String tokenName) throws IOException {
    return TwofoldClient.builder(hosts.stream().map(this::getGrpcAddress).toList())
        .caFile(getCaFile())
        .token(readToken(tokenName))
        .connect();
  }

  String readToken(String name) throws IOException {
    return SecretFiles.read(credentials.getTokenFile(name));
  }

  /** Sends a GET if {@code body} is null, and a POST otherwise. */
  HttpResponse<String> sendHttp(
      String host, String token, String path, String body, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://" + host + ":" + (basePort + 2) + path));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(createSslContext(getCaFile())).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  static SSLContext createSslContext(Path caFile) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream input = Files.newInputStream(caFile)) {
      for (Certificate ca : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("ca" + trusted.size(), ca);
      }
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }

  private Path getConfigFile() {
    return credentials.directory().resolve("cluster.yaml");
  }

  private Path getNodeDirectory(String host) {
    return credentials.directory().resolve("copies").resolve(host);
  }

  @Override
  public void close() {
    nodesByHost.values().parallelStream().forEach(NodeProcess::close);
  }
}
