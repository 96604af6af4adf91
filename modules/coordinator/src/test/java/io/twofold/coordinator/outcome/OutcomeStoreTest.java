package io.twofold.coordinator.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeStoreTest {
  private static final int ID_COUNT = 400;

  private final Map<Integer, Integer> expectedValues = new HashMap<>();
  private OutcomeFixture fixture;
  private long firstTimeMs;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void lookupSeesEveryWriteBeforeItsCallback(int seed) {
    Random random = startShard(seed);
    List<Integer> answered = new ArrayList<>();
    for (int number = 0; number < ID_COUNT; number++) {
      for (int lookedUp : List.of(number, random.nextInt(ID_COUNT))) {
        fixture.outcomes.findOutcome(
            createKey(lookedUp),
            value -> {
              assertThat(value == null ? null : decodeValue(value))
                  .isEqualTo(expectedValues.get(lookedUp));
              answered.add(lookedUp);
            });
      }
      fixture.world.runFor(random.nextInt(4));
      writeOutcome(number, random);
      fixture.world.runFor(5);
    }
    assertThat(answered).hasSize(2 * ID_COUNT);
    assertThat(readAll(new StoreView(fixture.store), 1_000))
        .anyMatch(entry -> OutcomeBlock.isBlockKey(entry.key()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1_000})
  void viewListsEachOwnOutcomeOnceInKeyOrder(int pageCount) {
    Random random = startShard(pageCount);
    Predicate<String> isOwnId = id -> !id.startsWith("1");
    Map<byte[], Integer> expected = new TreeMap<>(Arrays::compareUnsigned);
    for (int number = 0; number < ID_COUNT; number++) {
      if (isOwnId.test(number + "@")) {
        writeOutcome(number, random);
        expected.put(createKey(number), expectedValues.get(number));
      } else if (number < 20) {
        fixture.outcomes.putImmutableOutcome(createKey(number), encodeValue(0), firstTimeMs);
      }
    }
    fixture.world.runFor(100);

    List<ReplicatedStore.Entry> entries =
        readAll(new OutcomeView(new StoreView(fixture.store), isOwnId), pageCount);

    assertThat(entries.stream().map(ReplicatedStore.Entry::key))
        .containsExactlyElementsOf(expected.keySet());
    assertThat(entries.stream().map(entry -> decodeValue(entry.value())))
        .containsExactlyElementsOf(expected.values());
  }

  private Random startShard(int seed) {
    fixture =
        new OutcomeFixture(
            seed, limit -> limit.name().equals("outcome_block_bytes") ? 300 : limit.smallValue());
    firstTimeMs = fixture.getWallClockMs();
    return new Random(seed);
  }

  private void writeOutcome(int number, Random random) {
    int value = random.nextInt();
    expectedValues.put(number, value);
    if (random.nextInt(4) == 0) {
      fixture.outcomes.putOutcome(createKey(number), encodeValue(value));
    } else {
      fixture.outcomes.putImmutableOutcome(createKey(number), encodeValue(value), firstTimeMs);
    }
  }

  private List<ReplicatedStore.Entry> readAll(ShardView view, int pageCount) {
    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    byte[] fromKey = {CoordinatorKeys.TIMED_OUTCOME};
    byte[] toKey = {CoordinatorKeys.TIMED_OUTCOME + 1};
    while (true) {
      CompletableFuture<ShardView.Page> page = new CompletableFuture<>();
      view.scan(
          new ShardView.Query(fromKey, toKey, false, pageCount, Integer.MAX_VALUE),
          page::complete,
          reason -> page.completeExceptionally(new AssertionError(reason)));
      fixture.world.runUntil("a page", 10_000, page::isDone);
      assertThat(page.join().entries().size()).isLessThanOrEqualTo(pageCount);
      entries.addAll(page.join().entries());
      if (!page.join().hasMore()) {
        return entries;
      }
      fromKey = ScanPage.getResumeKey(entries.getLast().key(), false);
    }
  }

  private record StoreView(ReplicatedStore store) implements ShardView {
    @Override
    public void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure) {
      store.scan(
          query.fromKey(),
          query.toKey(),
          query.maxCount(),
          query.maxBytes(),
          entries -> onPage.accept(new Page(entries, entries.size() == query.maxCount())));
    }

    @Override
    public void close() {}
  }

  private byte[] createKey(int number) {
    return OutcomeFixture.createKey(firstTimeMs + number % 10, number);
  }

  private static ByteWriter encodeValue(int value) {
    return new ByteWriter().writeInt(value);
  }

  private static int decodeValue(byte[] value) {
    return new ByteReader(value).readInt();
  }
}
