package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers and writers of one row and one document, at about 1,000 transactions a second. */
final class RepeatedDeadlockTest extends ScriptedCluster {
  private static final int STALL_MS = 1_000;
  private static final int DURATION_MS = 4_000;

  /** Without the stall, or without the readers, about 20 transactions are pending on 3 shards. */
  private static final int MAX_PENDING_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"3, false", "16, false", "3, true"})
  void backlogDrainsAfterAStall(int shardCount, boolean hasInteractiveWriters) {
    coordinatorShardCount = shardCount;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Tally document = createTallyInOtherStore();
    String holder = beginWith(ID, first.readForUpdate(), document.readForUpdate());

    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int elapsedMs = 1; elapsedMs <= DURATION_MS; elapsedMs++) {
      replies.add(
          elapsedMs % 3 == 0
              ? submit(createId(), first.read(), document.read())
              : submit(createId(), first.increment(), document.increment()));
      if (hasInteractiveWriters && elapsedMs % 25 == 0) {
        replies.add(submitInteractiveWrite(document));
      }
      world.runFor(1);
      if (elapsedMs == STALL_MS) {
        replies.add(submit(new Request.Rollback(holder)));
      }
    }

    long pendingCount = replies.stream().filter(reply -> !reply.isDone()).count();
    assertThat(pendingCount).isLessThan(MAX_PENDING_COUNT);
  }

  /** Each pair of keys has a reader and a writer that reach the two stores in opposite orders. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void backlogOnManyKeysNeedsNoVictimForEachKey(int keyCount) {
    coordinatorShardCount = 3;
    startCluster(StoreKind.ROWS);
    List<Tally> rows = Stream.generate(() -> createTally(first.shard())).limit(keyCount).toList();
    List<Tally> documents = Stream.generate(this::createTallyInOtherStore).limit(keyCount).toList();
    ShardId readerShard = ShardId.of(Role.COORDINATOR, 1);
    int readerNodeId = getLeader(readerShard).id();
    int rowNodeId = getLeader(first.shard()).id();
    int writerNodeId = getLeader(COORDINATOR).id();
    int documentNodeId = getLeader(documents.getFirst().shard()).id();
    network.setLinkDelaysMs(
        (senderId, receiverId) ->
            (senderId == readerNodeId && receiverId == documentNodeId)
                    || (senderId == writerNodeId && receiverId == rowNodeId)
                ? 5
                : 0);

    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      Tally row = rows.get(index);
      Tally document = documents.get(index);
      replies.add(submit(createIdOn(readerShard), row.read(), document.read()));
      replies.add(submit(createIdOn(COORDINATOR), row.increment(), document.increment()));
      world.runFor(5);
    }

    assertThat(replies.stream().map(this::waitFor)).allMatch(Reply::isCommitted);
    assertThat(world.getCounter("twofold.deadlock.wounds")).isBetween(1L, keyCount / 4L);
  }

  /** Locks the row in a first step, and writes the row and {@code document} in a second. */
  private CompletableFuture<Reply> submitInteractiveWrite(Tally document) {
    return submit(new Request.Begin(createId(), LONG_TIMEOUT_MS, null))
        .thenApply(Reply::handle)
        .thenCompose(
            handle ->
                submit(createStep(handle, 1, first.readForUpdate()))
                    .thenCompose(
                        _ ->
                            submit(createCommit(handle, first.increment(), document.increment()))));
  }
}
