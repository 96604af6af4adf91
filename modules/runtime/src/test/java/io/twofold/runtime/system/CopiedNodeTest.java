package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** R42. The copy listens on another port, as it would on another machine under the same file. */
@Timeout(60)
class CopiedNodeTest {
  private static final String HOST = "127.0.0.1";
  private static final int ADDRESS = 7;

  @TempDir Path directory;
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
  private SystemRuntime member;
  private SystemRuntime original;
  private SystemRuntime copy;

  @BeforeEach
  void startNodes() throws IOException {
    member = startNode(1, "member");
    original = startNode(2, "original");
    copy = startNode(2, "copy");
    original.setPeerAddress(1, HOST, member.getPeerPort());
    copy.setPeerAddress(1, HOST, member.getPeerPort());
  }

  @AfterEach
  void closeNodes() {
    runtimes.forEach(SystemRuntime::close);
  }

  @Test
  void memberHearsOnlyTheProcessAtTheStoredAddress() throws Exception {
    member.setPeerAddress(2, HOST, original.getPeerPort());

    assertCopyIsRefused();
    sendText(original, 1, "first");
    assertThat(received.take()).isEqualTo("member got first");
    assertCopyIsRefused();
    sendText(member, 2, "second");
    assertThat(received.take()).isEqualTo("original got second");
  }

  @Test
  void copyOfAStoppedNodeIsRefused() throws Exception {
    member.setPeerAddress(2, HOST, original.getPeerPort());
    stopOriginal();

    assertCopyIsRefused();
  }

  @Test
  void copyOfANodeThatTheMemberDoesNotKnowIsRefused() throws Exception {
    stopOriginal();
    copy.setPeerAddress(2, HOST, original.getPeerPort());

    assertCopyIsRefused();
  }

  @Test
  void identityOfACopyIsNotRecorded() throws Exception {
    member.setPeerAddress(2, HOST, original.getPeerPort());
    copy.setIdentity(new PeerIdentity(Map.of("epoch", "2"), Map.of()));

    assertCopyIsRefused();

    assertThat(member.getPeerIdentities()).isEmpty();
  }

  @Test
  void copyThatReachesItsOriginalHalts() {
    copy.setPeerAddress(2, HOST, original.getPeerPort());

    assertThat(haltCause.join())
        .hasMessageContaining("node 2 already runs at 127.0.0.1:" + original.getPeerPort());
  }

  private void stopOriginal() {
    runtimes.remove(original);
    original.close();
  }

  private void assertCopyIsRefused() throws InterruptedException {
    Counter rejections = member.meters().counter("twofold.network.rejections");
    double expectedCount = rejections.count() + 2;
    while (rejections.count() < expectedCount) {
      sendText(copy, 1, "a message of the copy");
      assertThat(received.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  private SystemRuntime startNode(int nodeId, String name) throws IOException {
    Path hostDirectory = Files.createDirectory(directory.resolve(name));
    Settings settings =
        Settings.DEFAULTS.with(
            RuntimeSettings.SYNC_MARKER_DIRECTORY.key(), hostDirectory.toString());
    SystemRuntime runtime =
        SystemRuntime.start(
            new SystemRuntime.Options(
                "test",
                nodeId,
                HOST,
                0,
                hostDirectory.resolve("data"),
                1,
                new SimpleMeterRegistry(),
                settings),
            haltCause::complete);
    runtimes.add(runtime);
    runtime
        .loops()
        .getFirst()
        .register(ADDRESS, (_, reader) -> received.add(name + " got " + reader.readString()));
    return runtime;
  }

  private static void sendText(SystemRuntime sender, int nodeId, String text) {
    EventLoop loop = sender.loops().getFirst();
    loop.execute(() -> loop.send(nodeId, ADDRESS, writer -> writer.writeString(text)));
  }
}
