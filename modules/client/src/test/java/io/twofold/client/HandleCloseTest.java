package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Closing a transaction or a snapshot frees it before its lease ends. */
@Timeout(60)
final class HandleCloseTest {
  @Test
  void transactionIsAbandonedAfterAnUnknownCommit() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().resend(false).connect()) {
      node.script =
          request ->
              request instanceof Request.Commit
                  ? FakeNode.fail(Status.UNKNOWN, ErrorCode.UNAVAILABLE)
                  : FakeNode.succeed(request);
      try (Transaction transaction = client.begin(new Request.Begin("id", 0, null))) {
        assertThat(transaction.commit().status()).isEqualTo(Status.UNKNOWN);
      }

      assertReceived(node, client, "Abandon");
    }
  }

  @Test
  void snapshotIsClosedOnAnInterruptedThread() throws IOException {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect()) {
      Snapshot snapshot = new Snapshot(client, "snapshot", null);
      snapshot.close();
      assertThat(node.received.remove()).isInstanceOf(Request.CloseSnapshot.class);

      Thread.currentThread().interrupt();
      snapshot.close();
      assertThat(Thread.interrupted()).isTrue();

      assertReceived(node, client, "CloseSnapshot");
    }
  }

  @Test
  void closesOnAnInterruptedThreadPrecedeTheCloseOfTheClient() throws IOException {
    try (FakeNode node = new FakeNode()) {
      for (int i = 0; i < 20; i++) {
        node.received.clear();
        try (TwofoldClient client = node.createClientBuilder().connect()) {
          Transaction transaction = client.begin(new Request.Begin("id", 0, null));
          Thread.currentThread().interrupt();
          transaction.close();
          new Snapshot(client, "snapshot", null).close();
        }

        assertThat(Thread.interrupted()).isTrue();
        FakeNode.waitUntil(
            () -> node.listReceivedKinds().containsAll(List.of("Abandon", "CloseSnapshot")));
      }
    }
  }

  private static void assertReceived(FakeNode node, TwofoldClient client, String expectedKind) {
    // This call follows any asynchronous request on the client's only stream.
    client.getOutcome("id");
    assertThat(node.listReceivedKinds()).contains(expectedKind);
  }
}
