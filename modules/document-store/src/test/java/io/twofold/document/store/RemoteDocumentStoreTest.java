package io.twofold.document.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.Cancellable;
import org.junit.jupiter.api.Test;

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
      new RemoteDocumentStore(world.addNode(2, _ -> {}).loop(), ROUTER, SHARD);

  @Override
  protected DocumentStore openStore(BodyWorker worker) {
    DocumentStoreServer.register(storeLoop, SHARD, super.openStore(worker));
    return remote;
  }

  @Test
  void responseThatIsSlowerThanEveryResendIsAccepted() {
    write(KEY, replace("1"));
    world.network().setLatencyUs(2_000_000, 2_000_000);
    assertThat(read("")).isEqualTo("1");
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
}
