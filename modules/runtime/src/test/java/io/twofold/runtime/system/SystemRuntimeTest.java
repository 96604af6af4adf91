package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Message;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.runtime.UrgentHandler;
import io.twofold.runtime.process.Waiting;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SystemRuntimeTest {
  private static final int ADDRESS = 7;

  private record Received(int senderNodeId, String threadName, byte[] payload) {}

  @TempDir Path directory;
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(SystemRuntime::close);
  }

  @Test
  void deliversToTheRegisteredLoopOfAPeer() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 2, startNode(2));

    send(sender, 2, new byte[] {1, 2, 3});

    Received message = received.take();
    assertThat(message.senderNodeId).isEqualTo(1);
    assertThat(message.threadName).startsWith("loop-");
    assertThat(message.payload).containsExactly(1, 2, 3);
  }

  @Test
  void answersOverTheConnectionThatThePeerOpened() throws Exception {
    SystemRuntime dialer = startNode(1);
    SystemRuntime listener = startNode(2);
    connect(dialer, 2, listener);
    send(dialer, 2, new byte[] {1});
    received.take();

    send(listener, 1, new byte[] {2});

    assertThat(received.take().senderNodeId).isEqualTo(2);
  }

  @Test
  void deliversToItsOwnNodeWithoutAnAddress() throws Exception {
    send(startNode(1), 1, new byte[] {9});

    assertThat(received.take().payload).containsExactly(9);
  }

  @Test
  void carriesAMessageLargerThanTheQueueOfItsLink() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 2, startNode(2));
    byte[] payload = new byte[73 << 20];
    new SplittableRandom(1).nextBytes(payload);

    send(sender, 2, payload);

    assertThat(Arrays.equals(received.take().payload, payload)).isTrue();
  }

  @Test
  void deliversALargeMessageToItsOwnNode() throws Exception {
    send(startNode(1), 1, new byte[2 << 20]);

    assertThat(received.take().payload).hasSize(2 << 20);
  }

  @Test
  void smallMessagesOvertakeLargeOnes() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 2, startNode(2));
    EventLoop loop = sender.loops().get(1);

    loop.execute(
        () -> {
          for (int size : new int[] {1, 3 << 20, 2 << 20, 2}) {
            loop.send(2, ADDRESS, writer -> writer.writeBytes(new byte[size]));
          }
        });

    for (int size : new int[] {1, 2, 3 << 20, 2 << 20}) {
      assertThat(received.take().payload.length).isEqualTo(size);
    }
  }

  @ParameterizedTest
  @CsvSource({"8388608, 7, false", "500000, 8, false", "500000, 7, true"})
  void smallMessageFollowsAtMostOneWindowOfUnacknowledgedFragments(
      int earlierBytes, int address, boolean isUrgent) throws Exception {
    SystemRuntime sender = startNode(1);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      sender.setPeerAddress(2, server.getInetAddress().getHostAddress(), server.getLocalPort());
      send(sender, 2, new byte[earlierBytes]);
      try (Socket peer = server.accept()) {
        DataInputStream input = answerHandshake(peer);
        int byteCount = 0;
        while (byteCount < FragmentWindow.MIN_BYTES) {
          byteCount += readFrame(input).remaining();
        }

        EventLoop loop = sender.loops().getFirst();
        loop.execute(() -> loop.send(2, address, new EmptyMessage(isUrgent)));

        ByteReader body = readFrame(input);
        assertThat(byteCount + body.remaining()).isLessThan(2 * FragmentWindow.MIN_BYTES);
        assertThat(body.readInt()).isEqualTo(address);
      }
    }
  }

  private record EmptyMessage(boolean isUrgent) implements Message {
    @Override
    public void encode(ByteWriter writer) {}
  }

  @Test
  void fragmentedRunsKeepTheOrderOfTheirAddress() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 2, startNode(2));
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> payloads = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      payloads.add(new byte[index % 5 == 0 ? 500_000 : 10]);
      random.nextBytes(payloads.getLast());
      send(sender, 2, payloads.getLast());
    }

    for (byte[] payload : payloads) {
      assertThat(Arrays.equals(received.take().payload, payload)).isTrue();
    }
  }

  @Test
  void receiverLearnsThatTheSendersQueueIsSaturated() throws Exception {
    SystemRuntime receiver = startNode(1);
    EventLoop loop = receiver.loops().getFirst();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      receiver.setPeerAddress(2, server.getInetAddress().getHostAddress(), server.getLocalPort());
      send(receiver, 2, new byte[1]);
      try (Socket peer = server.accept()) {
        DataInputStream input = answerHandshake(peer);
        assertThat(loop.isLinkSaturated(2)).isFalse();
        while (!loop.isLinkSaturated(2)) {
          ByteBuf frame = Frames.begin(0);
          Fragments.wrap(ADDRESS, List.of(ByteSlice.of(new byte[2])), 2).writeNext(frame, 1, true);
          writeFrame(peer, frame);
          readFrame(input);
        }
      }
    }
  }

  private static DataInputStream answerHandshake(Socket peer) throws IOException {
    DataInputStream input = new DataInputStream(peer.getInputStream());
    Handshake answer = new Handshake("test", 2, 1, Handshake.decode(readFrame(input)).identity());
    writeFrame(peer, Frames.begin(0).writeBytes(answer.toBytes()));
    return input;
  }

  private static void writeFrame(Socket peer, ByteBuf frame) throws IOException {
    Frames.finish(frame).readBytes(peer.getOutputStream(), frame.readableBytes()).release();
  }

  /** Returns the body of the next frame that is no heartbeat. */
  private static ByteReader readFrame(DataInputStream input) throws IOException {
    int length = input.readInt();
    input.skipNBytes(Integer.BYTES);
    return length == 0 ? readFrame(input) : new ByteReader(input.readNBytes(length));
  }

  @Test
  void urgentMessagesOvertakeABacklog() throws Exception {
    EventLoop loop = startNode(1).loops().getFirst();
    List<Integer> addresses = new ArrayList<>();
    CompletableFuture<List<Integer>> firstTwo = new CompletableFuture<>();
    loop.register(ADDRESS + 1, new UrgentHandler((_, _) -> addresses.add(ADDRESS + 1)));
    loop.register(
        ADDRESS + 2,
        (_, _) -> {
          addresses.add(ADDRESS + 2);
          firstTwo.complete(List.copyOf(addresses));
        });

    loop.execute(
        () -> {
          for (int count = 0; count < 1_000; count++) {
            loop.send(1, ADDRESS + 2, _ -> {});
          }
          loop.send(1, ADDRESS + 1, _ -> {});
        });

    assertThat(firstTwo.get()).containsExactly(ADDRESS + 1, ADDRESS + 2);
  }

  @Test
  void deliversSharedStringsAmongWrittenBytes() throws Exception {
    SystemRuntime sender = startNode(1);
    SystemRuntime receiver = startNode(2);
    connect(sender, 2, receiver);
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> strings = new ArrayList<>();
    for (int size : new int[] {20_000, 0, 2 << 20, 5, 20_000, Fragments.FRAGMENT_BYTES}) {
      strings.add(new byte[size]);
      random.nextBytes(strings.getLast());
    }
    Message message = writer -> writer.writeList(strings, (bytes, out) -> out.writeShared(bytes));
    CompletableFuture<byte[]> relayed = new CompletableFuture<>();
    CompletableFuture<List<byte[]>> decoded = new CompletableFuture<>();
    EventLoop target = receiver.loops().getFirst();
    target.register(ADDRESS + 1, (_, reader) -> relayed.complete(reader.readRest().toBytes()));
    target.register(
        ADDRESS + 2, (_, reader) -> decoded.complete(reader.readList(ByteReader::readBytes)));
    EventLoop loop = sender.loops().getFirst();

    loop.execute(() -> loop.send(2, ADDRESS + 1, message));
    loop.execute(() -> loop.send(2, ADDRESS + 2, message));

    assertThat(relayed.get()).isEqualTo(message.toBytes());
    assertThat(decoded.get()).containsExactlyElementsOf(strings);
  }

  @Test
  void fragmentsOfDifferentMessagesAreNeverJoined() {
    byte[] payload = new byte[2 * Fragments.FRAGMENT_BYTES];
    Fragments first = Fragments.wrap(ADDRESS, List.of(ByteSlice.of(payload)), payload.length);
    Fragments second = Fragments.wrap(ADDRESS, List.of(ByteSlice.of(payload)), payload.length);
    FragmentAssembler assembler =
        new FragmentAssembler(
            new IncomingMessages(MemoryPlan.createSimulated(Settings.DEFAULTS)), () -> 0, 0);
    assembler.addFragment(takeFragment(first));
    takeFragment(second);

    assertThat(assembler.addFragment(takeFragment(second))).isNull();
  }

  private static ByteReader takeFragment(Fragments message) {
    ByteBuf frame = Unpooled.buffer();
    message.writeNext(frame, Fragments.FRAGMENT_BYTES, false);
    return new ByteReader(ByteBufUtil.getBytes(frame.skipBytes(2 * Integer.BYTES)));
  }

  @Test
  void sharesFramesAmongTheMessagesOfABurst() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 2, startNode(2));
    int messageCount = 50_000;

    for (int i = 0; i < messageCount; i++) {
      send(sender, 2, new ByteWriter().writeInt(i).toByteArray());
    }

    for (int i = 0; i < messageCount; i++) {
      assertThat(new ByteReader(received.take().payload).readInt()).isEqualTo(i);
    }
    assertThat(sender.meters().counter("twofold.network.sent.frames").count())
        .isLessThan(messageCount);
  }

  @Test
  void reconnectsToARestartedPeer() throws Exception {
    SystemRuntime sender = startNode(1);
    SystemRuntime receiver = startNode(2);
    connect(sender, 2, receiver);
    send(sender, 2, new byte[] {1});
    received.take();

    receiver.close();
    connect(sender, 2, startNode(2));

    while (received.poll(20, TimeUnit.MILLISECONDS) == null) {
      send(sender, 2, new byte[] {2});
    }
    assertThat(haltCause).isNotDone();
  }

  @Test
  void peerIsDownOnlyWhileItsHostRefusesConnections() throws Exception {
    SystemRuntime sender = startNode(1);
    SystemRuntime receiver = startNode(2);
    EventLoop loop = sender.loops().getFirst();
    connect(sender, 2, receiver);
    send(sender, 2, new byte[] {1});
    received.take();
    assertThat(loop.isPeerDown(2)).isFalse();

    receiver.close();
    while (!loop.isPeerDown(2)) {
      send(sender, 2, new byte[] {2});
      assertThat(received.poll(20, TimeUnit.MILLISECONDS)).isNull();
    }

    connect(sender, 2, startNode(2));
    while (received.poll(20, TimeUnit.MILLISECONDS) == null) {
      send(sender, 2, new byte[] {3});
    }
    assertThat(loop.isPeerDown(2)).isFalse();
  }

  @Test
  void rejectsANodeOfAnotherCluster() throws Exception {
    SystemRuntime otherClusterNode = start(createOptions("other", 1, 0));
    connect(otherClusterNode, 2, startNode(2));

    assertNothingArrives(otherClusterNode, 2);
  }

  @Test
  void peersWithDifferentRequirementsLearnEachOthersIdentityAndExchangeNothing() throws Exception {
    SystemRuntime dialer = startNode(1);
    SystemRuntime listener = startNode(2);
    dialer.setIdentity(createIdentity("a", "1"));
    listener.setIdentity(createIdentity("b", "1"));
    connect(dialer, 2, listener);

    sendUntilPeerIdentityIs(dialer, 2, createIdentity("b", "1"));

    assertThat(listener.getPeerIdentities()).containsEntry(1, createIdentity("a", "1"));
    assertThat(received).isEmpty();
  }

  @Test
  void changedRequirementsCloseAnEstablishedConnection() throws Exception {
    SystemRuntime dialer = startNode(1);
    SystemRuntime listener = startNode(2);
    dialer.setIdentity(createIdentity("a", "1"));
    listener.setIdentity(createIdentity("a", "2"));
    connect(dialer, 2, listener);
    send(dialer, 2, new byte[] {1});
    assertThat(received.take().payload).containsExactly(1);

    listener.setIdentity(createIdentity("b", "2"));

    // Only the handshake of a new connection shows the change.
    sendUntilPeerIdentityIs(dialer, 2, createIdentity("b", "2"));
  }

  @Test
  void rejectsMessagesMeantForAnotherNode() throws Exception {
    SystemRuntime sender = startNode(1);
    connect(sender, 3, startNode(2));

    assertNothingArrives(sender, 3);
  }

  @Test
  void largeMessageWaitsForTheReceiversMemoryAndSmallOnesPassIt() throws Exception {
    SystemRuntime sender = startNode(1);
    SystemRuntime receiver = startNode(2);
    sender.setPeerAddress(2, "127.0.0.1", receiver.getPeerPort());
    MemoryPlan memory = receiver.getMemoryPlan(Settings.DEFAULTS);
    ByteBudget incoming = memory.getBudget(MemoryPool.INCOMING_MESSAGES);
    ByteBudget deferred = memory.getBudget(MemoryPool.DEFERRED_FRAGMENTS);
    incoming.forceReserve(incoming.getCapacityBytes());
    EventLoop loop = sender.loops().getFirst();
    byte[] large = new byte[20 << 20];
    byte[] small = new byte[100_000];

    loop.execute(() -> loop.send(2, ADDRESS, writer -> writer.writeBytes(large)));
    assertThat(Waiting.waitUntil(Duration.ofSeconds(30), () -> deferred.getUsedBytes() > 0))
        .isTrue();
    loop.execute(() -> loop.send(2, ADDRESS, writer -> writer.writeBytes(small)));

    assertThat(received.take().payload).hasSameSizeAs(small);
    assertThat(deferred.getUsedBytes()).isLessThan(5 << 20);
    incoming.release(incoming.getCapacityBytes());
    assertThat(received.take().payload).hasSameSizeAs(large);
  }

  @Test
  void countsTheMessagesThatAFullInboxDrops() throws Exception {
    SystemRuntime runtime = startNode(1);
    EventLoop loop = runtime.loops().get(1);
    byte[] payload = new byte[8 << 20];
    Counter drops = runtime.meters().counter("twofold.network.drops");
    int sentCount = 24;

    // The receiving loop is the sender, so it cannot drain its inbox meanwhile.
    loop.execute(
        () -> {
          for (int index = 0; index < sentCount; index++) {
            loop.send(1, ADDRESS, writer -> writer.writeBytes(payload));
          }
        });

    assertThat(received.take().payload).hasSameSizeAs(payload);
    assertThat(sentCount - (int) drops.count()).isBetween(15, 19);
  }

  @Test
  void dropsMessagesForALoopThatIsStuck() {
    Inbox inbox = new Inbox(MemoryPlan.createSimulated(Settings.DEFAULTS));
    byte[] payload = new byte[8 << 20];
    byte[] run = new ByteWriter().writeInt(payload.length).writeRaw(payload).toByteArray();

    int acceptedCount = 0;
    while (inbox.offer(1, ADDRESS, run, 0, run.length)) {
      acceptedCount++;
    }

    List<Integer> lengths = new ArrayList<>();
    inbox.drainTo((_, _, reader) -> lengths.add(reader.remaining()), Long.MAX_VALUE);
    assertThat(acceptedCount).isBetween(15, 19);
    assertThat(lengths).hasSize(acceptedCount).containsOnly(payload.length);
    assertThat(inbox.offer(1, ADDRESS, run, 0, run.length)).isTrue();
  }

  @Test
  void runsEveryTaskInOrderWhileALoopMovesBetweenThreads() throws Exception {
    EventLoop loop = startNode(1).loops().getFirst();
    List<Integer> executed = new ArrayList<>();
    int taskCount = 0;

    for (boolean isBusy : List.of(false, true, false, true)) {
      // The CPU time of its tasks moves the loop off the network thread.
      while (isBusy
          == CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop)
              .get()
              .equals("loop-0")) {
        int number = taskCount++;
        loop.execute(() -> executed.add(number));
        if (isBusy) {
          loop.execute(() -> spinFor(100_000_000));
        } else {
          LockSupport.parkNanos(10_000_000);
        }
      }
    }

    assertThat(executed).isSorted().hasSize(taskCount);
  }

  @Test
  void haltsWhenALoopTaskThrows() throws Exception {
    IllegalStateException failure = new IllegalStateException("test");
    startNode(1)
        .loops()
        .getFirst()
        .execute(
            () -> {
              throw failure;
            });

    assertThat(haltCause.get()).isSameAs(failure);
  }

  @Test
  void haltsWhenAWorkerTaskThrows() throws Exception {
    IllegalStateException failure = new IllegalStateException("test");
    startNode(1)
        .createWorker("test", 1)
        .execute(
            () -> {
              throw failure;
            });

    assertThat(haltCause.get()).isSameAs(failure);
  }

  @Test
  void runsTimersOnAnIdleLoop() throws Exception {
    EventLoop loop = startNode(1).loops().getFirst();
    CompletableFuture<Long> elapsedMs = new CompletableFuture<>();

    loop.execute(
        () -> {
          long startMs = loop.nowMs();
          loop.schedule(30, () -> elapsedMs.complete(loop.nowMs() - startMs));
        });

    assertThat(elapsedMs.get()).isGreaterThanOrEqualTo(30);
  }

  @Test
  void delayedHandshakeDoesNotReplaceTheIdentityOfAConnectedPeer() throws Exception {
    PeerIdentity founded = createIdentity("first", "1");
    SystemRuntime sender = startNode(1);
    SystemRuntime receiver = startNode(2);
    sender.setIdentity(founded);
    receiver.setIdentity(founded);
    sender.setPeerAddress(2, "127.0.0.1", receiver.getPeerPort());
    sendUntilPeerIdentityIs(sender, 2, founded);

    Handshake delayed = new Handshake("test", 1, 2, createIdentity("none", "1"));
    ByteBuf frame = Frames.finish(Frames.begin(0).writeBytes(delayed.toBytes()));
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), receiver.getPeerPort())) {
      frame.readBytes(socket.getOutputStream(), frame.readableBytes()).release();
      assertThat(socket.getInputStream().readAllBytes()).as("the answer").isNotEmpty();
    }

    assertThat(receiver.getPeerIdentities()).containsEntry(1, founded);
  }

  @Test
  void refusesADataDirectoryThatIsInUse() throws Exception {
    startNode(1);

    assertThatThrownBy(() -> startNode(1)).hasMessageContaining("is in use by another node");
  }

  @Test
  void namesAPortThatIsInUse() throws Exception {
    int port = startNode(1).getPeerPort();

    assertThatThrownBy(() -> start(createOptions("test", 2, port)))
        .hasMessageContaining("cannot listen for peers on 127.0.0.1:" + port);
  }

  private void assertNothingArrives(SystemRuntime sender, int nodeId) throws Exception {
    Counter rejections = runtimes.getLast().meters().counter("twofold.network.rejections");
    while (rejections.count() < 2) {
      send(sender, nodeId, new byte[] {1});
      assertThat(received.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  private static PeerIdentity createIdentity(String foundingId, String release) {
    return new PeerIdentity(Map.of("founding_id", foundingId), Map.of("release", release));
  }

  private static void sendUntilPeerIdentityIs(
      SystemRuntime sender, int nodeId, PeerIdentity expected) throws InterruptedException {
    while (!expected.equals(sender.getPeerIdentities().get(nodeId))) {
      send(sender, nodeId, new byte[] {2});
      Thread.sleep(10);
    }
  }

  private SystemRuntime startNode(int nodeId) throws IOException {
    return start(createOptions("test", nodeId, 0));
  }

  private SystemRuntime start(SystemRuntime.Options options) throws IOException {
    SystemRuntime runtime = SystemRuntime.start(options, haltCause::complete);
    runtimes.add(runtime);
    runtime
        .loops()
        .get(1)
        .register(
            ADDRESS,
            (senderNodeId, reader) ->
                received.add(
                    new Received(
                        senderNodeId, Thread.currentThread().getName(), reader.readBytes())));
    return runtime;
  }

  private SystemRuntime.Options createOptions(String clusterId, int nodeId, int port) {
    return new SystemRuntime.Options(
        clusterId,
        nodeId,
        "127.0.0.1",
        port,
        directory.resolve("node-" + nodeId),
        2,
        new SimpleMeterRegistry(),
        createSettings());
  }

  private Settings createSettings() {
    return Settings.DEFAULTS.with(
        RuntimeSettings.SYNC_MARKER_DIRECTORY.key(), directory.toString());
  }

  private static void connect(SystemRuntime sender, int nodeId, SystemRuntime receiver) {
    sender.setPeerAddress(nodeId, "127.0.0.1", receiver.getPeerPort());
  }

  private static void send(SystemRuntime sender, int nodeId, byte[] payload) {
    EventLoop loop = sender.loops().getFirst();
    loop.execute(() -> loop.send(nodeId, ADDRESS, writer -> writer.writeBytes(payload)));
  }

  private static void spinFor(long durationNs) {
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < durationNs) {
      Thread.onSpinWait();
    }
  }
}
