package io.twofold.experiments.limits;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.twofold.api.Batcher;
import io.twofold.client.TwofoldClient;
import io.twofold.runtime.process.Signal;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Three node processes with all roles, on loopback addresses, with TLS and tokens. */
final class TlsCluster implements AutoCloseable {
  static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  final int grpcPort;
  final int httpPort;
  final String token;
  final SSLContext tls;
  private final Path launcher;
  private final Path directory;
  private final String javaOptions;
  private final List<Process> processes = new ArrayList<>();

  /** Writes the configuration. {@code launcher} is the {@code bin/twofold} of any release. */
  TlsCluster(Path launcher, Path directory, int basePort, String javaOptions, String... initOptions)
      throws IOException, InterruptedException, GeneralSecurityException {
    this.launcher = launcher;
    this.directory = directory;
    this.javaOptions = javaOptions;
    grpcPort = basePort + 1;
    httpPort = basePort + 2;
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "--dir=" + directory,
                "--hosts=" + String.join(",", HOSTS),
                "--base-port=" + basePort,
                "--coordinator-shards=3",
                "--set=security=tls",
                "--set=log_retention_size=256MiB"));
    arguments.addAll(List.of(initOptions));
    runCommand(arguments.toArray(String[]::new));
    token = Files.readString(directory.resolve("secrets/admin.token")).strip();
    tls = createTlsContext();
  }

  void startNodes() throws IOException, InterruptedException {
    runCommand("cluster", "found", getConfigOption(), "--name=" + HOSTS.getFirst());
    for (String host : HOSTS) {
      processes.add(startNode(host));
    }
  }

  /** Spreads clients over the nodes. */
  static String selectHost(int clientIndex) {
    return HOSTS.get(clientIndex % HOSTS.size());
  }

  TwofoldClient connectClient() {
    return TwofoldClient.builder(HOSTS.stream().map(host -> host + ":" + grpcPort).toList())
        .caFile(getCaFile())
        .token(token)
        .connect();
  }

  ManagedChannel openChannel(String host, int windowBytes) throws IOException {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    return NettyChannelBuilder.forAddress(
            new InetSocketAddress(host, grpcPort),
            TlsChannelCredentials.newBuilder().trustManager(getCaFile().toFile()).build())
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
        .maxInboundMessageSize(Batcher.MAX_MESSAGE_BYTES)
        .flowControlWindow(windowBytes)
        .disableRetry()
        .build();
  }

  void signalNode(int nodeIndex, Signal signal) {
    signal.sendTo(List.of(processes.get(nodeIndex).toHandle()));
  }

  /** Kills a running node, and starts it again after {@code downtimeMs}. */
  void restartNode(int nodeIndex, long downtimeMs) throws IOException, InterruptedException {
    if (processes.get(nodeIndex).isAlive()) {
      processes.get(nodeIndex).destroyForcibly().waitFor();
      Thread.sleep(downtimeMs);
      processes.set(nodeIndex, startNode(HOSTS.get(nodeIndex)));
    }
  }

  /** Starts the nodes that have ended by themselves, and returns their count. */
  int restartEndedNodes() throws IOException {
    int[] endedIndexes =
        IntStream.range(0, HOSTS.size()).filter(index -> !processes.get(index).isAlive()).toArray();
    for (int index : endedIndexes) {
      processes.set(index, startNode(HOSTS.get(index)));
    }
    return endedIndexes.length;
  }

  /** Returns the highest resident memory that any running node has had. */
  long measurePeakResidentMib() throws IOException {
    long peakKib = 0;
    for (Process process : processes.stream().filter(Process::isAlive).toList()) {
      for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))) {
        if (line.startsWith("VmHWM:")) {
          peakKib = Math.max(peakKib, Long.parseLong(line.replaceAll("\\D", "")));
        }
      }
    }
    return peakKib >> 10;
  }

  /** Kills the nodes and deletes their data. Their logs stay. */
  @Override
  public void close() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    Directories.deleteRecursively(directory.resolve("data"));
  }

  private Process startNode(String host) throws IOException {
    ProcessBuilder builder =
        createCommand(host + ".log", "node", getConfigOption(), "--name=" + host, "--loops=2");
    builder.environment().put("TWOFOLD_JAVA_OPTIONS", javaOptions);
    return builder.start();
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    if (createCommand("commands.log", arguments).inheritIO().start().waitFor() != 0) {
      throw new IOException("twofold " + String.join(" ", arguments) + " failed");
    }
  }

  private ProcessBuilder createCommand(String logName, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(launcher.toString());
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve(logName).toFile()));
  }

  private String getConfigOption() {
    return "--config=" + directory.resolve("cluster.yaml");
  }

  private Path getCaFile() {
    return directory.resolve("ca.pem");
  }

  private SSLContext createTlsContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream pem = Files.newInputStream(getCaFile())) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
