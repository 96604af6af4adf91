package io.twofold.document.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Cancellable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

final class RemoteDocumentStoreTest extends DocumentStoreContract {
  private static final ShardRouter ROUTER =
      new ShardRouter() {
        @Override
        public int getLeaderNodeId(Endpoint endpoint, ShardId shard) {
          return 1;
        }

        @Override
        public long getLeaderTerm(Endpoint endpoint, ShardId shard) {
          return 1;
        }

        @Override
        public Availability getAvailability(ShardId shard) {
          return Availability.AVAILABLE;
        }
      };

  private final DocumentStore remote =
      new RemoteDocumentStore(world.addNode(2, _ -> {}).loop(), ROUTER, SHARD, new Dependencies());

  private final List<Runnable> stalledCalls = new ArrayList<>();
  private boolean isStalled;

  @Override
  protected DocumentStore openStore(BodyWorker worker) {
    DocumentStoreServer.register(
        storeLoop, SHARD, new Dependencies(), createStallableStore(super.openStore(worker)));
    return remote;
  }

  @Test
  void resendsOfPendingCallsDoNotReachAStalledStore() {
    long version = write(KEY, replace("[]"));
    CompletableFuture<Document> document = new CompletableFuture<>();
    CompletableFuture<Long> newVersion = new CompletableFuture<>();
    isStalled = true;
    remote.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, document::complete);
    remote.compareAndSet(
        KEY, version, List.of(append("", "1")), DocumentStore.NO_ATTACHMENT, newVersion::complete);

    world.runFor(20_000);

    assertThat(stalledCalls).hasSize(2);
    isStalled = false;
    stalledCalls.forEach(storeLoop::execute);
    world.runFor(100);
    assertThat(document).isCompleted();
    assertThat(newVersion).isCompletedWithValueMatching(result -> result > version);
    assertThat(read("")).isEqualTo("[1]");
  }

  @Test
  void responseThatIsSlowerThanEveryResendIsAccepted() {
    write(KEY, replace("1"));
    world.network().setLatencyUs(2_000_000, 2_000_000);
    assertThat(read("")).isEqualTo("1");
  }

  @Test
  void manyPendingCallsAreCongestionOnlyWhileCallsAreSlow() {
    write(KEY, replace("1"));
    List<Boolean> congestionReports = new ArrayList<>();
    // Each round trip is too short for a resend, after which it would not be measured.
    for (int latencyUs : List.of(90_000, 170_000, 300_000)) {
      world.network().setLatencyUs(latencyUs, latencyUs);
      read("");
      for (int count = 0; count < 64; count++) {
        remote.get(KEY, "", DocumentStore.Consistency.POSSIBLY_STALE, _ -> {});
      }
      congestionReports.add(remote.isCongested());
      world.runFor(1_000);
    }

    assertThat(congestionReports).containsExactly(false, false, true);
    assertThat(remote.isCongested()).isFalse();
  }

  @Test
  void retransmittedWriteAppliesOnceAndReportsAConflict() {
    long version = write(KEY, replace("[]"));
    Cancellable loss = world.network().drop(envelope -> envelope.senderNodeId() == 1);
    world.schedule(250, loss::cancel);
    assertThat(compareAndSet(KEY, version, DocumentStore.NO_ATTACHMENT, append("", "1")))
        .isEqualTo(DocumentStore.CONFLICT);
    assertThat(read("")).isEqualTo("[1]");
  }

  /** Returns a proxy that adds asynchronous calls to stalledCalls while isStalled is set. */
  private DocumentStore createStallableStore(DocumentStore store) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (isStalled && List.of("get", "compareAndSet").contains(method.getName())) {
            stalledCalls.add(() -> ReflectionSupport.invokeMethod(method, store, arguments));
            return null;
          }
          return method.invoke(store, arguments);
        };
    Class<?>[] interfaces = {DocumentStore.class, RangeLister.class};
    return (DocumentStore) Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, handler);
  }
}
