package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TemplateNegotiationTest {
  private static final int TIMEOUT_MS = 30_000;

  private final List<Request> requests = new ArrayList<>();

  @Test
  void repeatedShapeUsesATemplateOnlyIfTheNodeAcceptsTemplates() throws IOException {
    for (boolean acceptsTemplates : List.of(false, true)) {
      try (FakeNode node = new FakeNode()) {
        node.acceptsTemplates = acceptsTemplates;
        try (TwofoldClient client = node.createClientBuilder().connect()) {
          for (int index = 0; index < 20; index++) {
            assertThat(submitPut(client, "repeated").join().isCommitted()).isTrue();
          }
        }
        assertReceivedAll(node);
        assertThat(node.templatedRequestCount.get() > 10).isEqualTo(acceptsTemplates);
        assertThat(node.templatedRequestCount.get() > 0).isEqualTo(acceptsTemplates);
      }
    }
  }

  @Test
  void templatedCallIsResentAsAnOrdinaryRequestAfterARollback() throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.acceptsTemplates = true;
      try (TwofoldClient client = node.createClientBuilder().connect()) {
        while (node.templatedRequestCount.get() == 0) {
          submitPut(client, "rollback").join();
        }
        node.script = request -> new CompletableFuture<>();
        CompletableFuture<Reply> reply = submitPut(client, "rollback");
        FakeNode.waitUntil(() -> node.received.size() == requests.size());
        node.script = FakeNode::succeed;
        node.acceptsTemplates = false;
        node.closeStreams();
        assertThat(reply.join().isCommitted()).isTrue();
        assertThat(node.templatedRequestCount).hasValue(2);
        requests.add(requests.get(requests.size() - 1));
        assertReceivedAll(node);
      }
    }
  }

  @Test
  void backlogWithMoreShapesThanABatchAllowsArrivesWhole() throws IOException {
    try (FakeNode node = new FakeNode()) {
      node.acceptsTemplates = true;
      node.initialRequestLimit = 1;
      try (TwofoldClient client = node.createClientBuilder().connect()) {
        submitPut(client, "first").join();
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int index = 0; index < 8 * RequestTemplate.MAX_COUNT_PER_BATCH; index++) {
          replies.add(submitPut(client, "shape" + index / 4));
        }
        node.sendRequestLimit(Long.MAX_VALUE);
        assertThat(replies).allMatch(reply -> reply.join().isCommitted());
      }
      assertReceivedAll(node);
      assertThat(node.templatedRequestCount)
          .hasValueGreaterThan(RequestTemplate.MAX_COUNT_PER_BATCH);
      assertThat(node.maxTemplateCount).isLessThanOrEqualTo(RequestTemplate.MAX_COUNT_PER_BATCH);
    }
  }

  @Test
  void nodeWithoutPrioritiesGetsNone() throws IOException {
    List<Operation> writes = List.of(Operations.putDocument("c", "k", "1"));
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect()) {
      client.call(new Request.OneShot("id", writes, TIMEOUT_MS, Priority.BACKGROUND));
      assertThat(Requests.getPriority(node.received.remove())).isEqualTo(Priority.NORMAL);
    }
  }

  private CompletableFuture<Reply> submitPut(TwofoldClient client, String collection) {
    int number = requests.size();
    Request request =
        new Request.OneShot(
            "id-" + number,
            List.of(Operations.putDocument(collection, "key-" + number, "[" + number + "]")),
            TIMEOUT_MS);
    requests.add(request);
    return client.submit(request);
  }

  /** The timeout of a request shrinks while it waits. */
  private void assertReceivedAll(FakeNode node) {
    assertThat(node.received)
        .map(request -> (Request.OneShot) request)
        .<Request>map(
            request -> new Request.OneShot(request.id(), request.operations(), TIMEOUT_MS))
        .containsExactlyInAnyOrderElementsOf(requests);
    requests.clear();
  }
}
