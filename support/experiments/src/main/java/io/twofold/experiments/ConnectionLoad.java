package io.twofold.experiments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.RequestWire;
import io.twofold.bench.fleet.FleetSchema;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Sends check-ins to a local cluster without TLS from many connections, and prints the nodes' CPU
 * time for each check-in in every interval of 3 s.
 *
 * <p>Arguments: a gRPC address, the nodes' process ids with commas between them, and one or more
 * loads. A load is {@code INTERFACE,RATE,CONNECTIONS,BATCH_SIZE,WARM_UP_SECONDS,INTERVALS}, such as
 * {@code http,20000,3000,1,24,3}. The interface {@code grpc} takes no batches.
 */
public final class ConnectionLoad {
  private static final int KEY_COUNT = 500_000;
  private static final int KEYS_PER_LOAD = 1_000;
  private static final int INTERVAL_SECONDS = 3;
  private static final String READING = "{\"lat\":52.5201,\"lon\":13.4049,\"speed\":87,\"n\":1234}";

  private final List<ClusterStatus.NodeStatus> nodes;
  private final List<ProcessHandle> processes;
  private final AtomicLong idCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final Recorder latenciesMicros = new Recorder(2);
  private volatile boolean isRunning;

  private record CheckIn(String id, List<Integer> rowKeys, int tripKey) {
    String toJson() {
      StringBuilder json = new StringBuilder(600).append("{\"id\":\"" + id + "\",\"operations\":[");
      for (int key : rowKeys) {
        json.append("{\"op\":\"row.add\",\"table\":\"counters\",\"key\":{\"id\":").append(key);
        json.append("},\"deltas\":{\"amount\":1}},");
      }
      json.append("{\"op\":\"document.append\",\"collection\":\"trips\",\"key\":\"")
          .append(tripKey);
      return json.append("\",\"path\":\"/readings\",\"create\":true,\"value\":" + READING + "}]}")
          .toString();
    }

    Request toRequest() {
      List<Operation> operations = new ArrayList<>();
      for (int key : rowKeys) {
        operations.add(
            new Operation.RowAdd(
                "counters", Map.of("id", Value.of(key)), Map.of("amount", Value.of(1))));
      }
      operations.add(
          new Operation.DocumentAppend(
              "trips", Integer.toString(tripKey), "/readings", READING, true));
      return new Request.OneShot(id, operations);
    }
  }

  /** One connection, with one request at a time. */
  private interface Connection extends AutoCloseable {
    /** Returns the number of check-ins that have committed. */
    int send(List<CheckIn> checkIns) throws IOException;

    @Override
    void close() throws IOException;
  }

  private ConnectionLoad(List<ClusterStatus.NodeStatus> nodes, List<ProcessHandle> processes) {
    this.nodes = nodes;
    this.processes = processes;
  }

  private record Load(
      String interfaceName,
      int rate,
      int connectionCount,
      int batchSize,
      int warmUpSeconds,
      int intervalCount) {
    static Load parse(String text) {
      String[] parts = text.split(",", -1);
      int[] numbers = Stream.of(parts).skip(1).mapToInt(Integer::parseInt).toArray();
      return new Load(parts[0], numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]);
    }
  }

  static void main(String[] arguments) throws InterruptedException {
    ConnectionLoad experiment;
    try (TwofoldClient client = TwofoldClient.builder(List.of(arguments[0])).connect()) {
      createStores(client);
      experiment =
          new ConnectionLoad(
              client.getStatus().join().nodes().stream()
                  .filter(node -> node.roles().contains(Role.COORDINATOR))
                  .toList(),
              Stream.of(arguments[1].split(","))
                  .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                  .toList());
    }
    for (int index = 2; index < arguments.length; index++) {
      experiment.runLoad(Load.parse(arguments[index]));
    }
  }

  private static void createStores(TwofoldClient client) {
    client.changeSchema(FleetSchema.defineTable("counters", "id", "amount")).join();
    client.changeSchema(new SchemaChange.CreateCollection("trips")).join();
    for (int start = 0; start < KEY_COUNT; start += KEYS_PER_LOAD) {
      List<Operation> puts =
          LongStream.range(start, start + KEYS_PER_LOAD)
              .<Operation>mapToObj(
                  key -> new Operation.RowPut("counters", Map.of("id", Value.of(key)), Map.of()))
              .toList();
      client.call(new Request.OneShot("load-" + start, puts, 30_000));
    }
  }

  private void runLoad(Load load) throws InterruptedException {
    isRunning = true;
    long rampNanos = Duration.ofSeconds(load.warmUpSeconds).toNanos() / 2;
    List<Thread> callers = new ArrayList<>();
    for (int index = 0; index < load.connectionCount; index++) {
      ClusterStatus.NodeStatus node = nodes.get(index % nodes.size());
      long startNanos = System.nanoTime() + rampNanos * index / load.connectionCount;
      callers.add(Thread.startVirtualThread(() -> runCaller(load, node, startNanos)));
    }
    Thread.sleep(Duration.ofSeconds(load.warmUpSeconds));
    for (int index = 0; index < load.intervalCount; index++) {
      measureInterval(load);
    }
    isRunning = false;
    for (Thread caller : callers) {
      caller.join();
    }
  }

  private void measureInterval(Load load) throws InterruptedException {
    latenciesMicros.reset();
    failureCount.set(0);
    long startCpuNanos = measureCpuNanos();
    Thread.sleep(Duration.ofSeconds(INTERVAL_SECONDS));
    Histogram latencies = latenciesMicros.getIntervalHistogram();
    System.out.printf(
        "%s, batches of %d: %d/s, %.1f us each, p50 %.1f ms, p99 %.1f ms, %d failed%n",
        load.interfaceName,
        load.batchSize,
        latencies.getTotalCount() / INTERVAL_SECONDS,
        (measureCpuNanos() - startCpuNanos) / 1e3 / latencies.getTotalCount(),
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        failureCount.get());
  }

  private long measureCpuNanos() {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /** Sends a Poisson process as far as the replies allow, and times each request from its send. */
  private void runCaller(Load load, ClusterStatus.NodeStatus node, long startNanos) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double meanGapNanos = 1e9 * load.connectionCount * load.batchSize / load.rate;
    LockSupport.parkNanos(startNanos - System.nanoTime());
    try (Connection connection =
        load.interfaceName.equals("http") ? new HttpConnection(node) : new GrpcConnection(node)) {
      for (long nanos = startNanos;
          isRunning;
          nanos += (long) (meanGapNanos * random.nextExponential())) {
        LockSupport.parkNanos(nanos - System.nanoTime());
        long sendNanos = System.nanoTime();
        int commitCount =
            connection.send(Stream.generate(this::createCheckIn).limit(load.batchSize).toList());
        latenciesMicros.recordValueWithCount((System.nanoTime() - sendNanos) / 1_000, commitCount);
        failureCount.addAndGet(load.batchSize - commitCount);
      }
    } catch (IOException e) {
      failureCount.incrementAndGet();
    }
  }

  private CheckIn createCheckIn() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new CheckIn(
        "check-in-" + idCount.incrementAndGet() + "@" + System.currentTimeMillis(),
        List.of(random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT)),
        random.nextInt(KEY_COUNT));
  }

  private static final class HttpConnection implements Connection {
    private final Socket socket;
    private final BufferedReader input;

    HttpConnection(ClusterStatus.NodeStatus node) throws IOException {
      socket = new Socket(node.host(), node.httpPort());
      input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8), 1024);
    }

    @Override
    public int send(List<CheckIn> checkIns) throws IOException {
      boolean isBatch = checkIns.size() > 1;
      String transactions = checkIns.stream().map(CheckIn::toJson).collect(joining(","));
      String body = isBatch ? "{\"transactions\":[" + transactions + "]}" : transactions;
      String request =
          ("POST /v1/transactions" + (isBatch ? "/batch" : "") + " HTTP/1.1\r\n")
              + "Host: 127.0.0.1\r\nContent-Type: application/json\r\n"
              + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      for (String header = readLine(); !header.isEmpty(); ) {
        header = readLine();
      }
      // A body is one line.
      return readLine().split("COMMITTED", -1).length - 1;
    }

    private String readLine() throws IOException {
      String line = input.readLine();
      if (line == null) {
        throw new IOException("the node has closed the connection");
      }
      return line;
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private static final class GrpcConnection implements Connection {
    private final ManagedChannel channel;

    GrpcConnection(ClusterStatus.NodeStatus node) {
      channel =
          Grpc.newChannelBuilderForAddress(
                  node.host(), node.grpcPort(), InsecureChannelCredentials.create())
              .build();
    }

    @Override
    public int send(List<CheckIn> checkIns) {
      Proto.Request request = RequestWire.toProto(checkIns.getFirst().toRequest());
      Proto.Reply reply = TwofoldGrpc.newBlockingStub(channel).transact(request.getTransact());
      return reply.getStatus() == Proto.Reply.Status.COMMITTED ? 1 : 0;
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }
  }
}
