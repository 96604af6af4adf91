package io.twofold.bench.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventJournalTest {
  private final Set<Request> applied = ConcurrentHashMap.newKeySet();

  @Test
  void redeliveryRepeatsEachCommitAndCountsThoseThatWereLost() {
    EventJournal journal = new EventJournal(this::applyOnce);
    List<Request> requests = IntStream.range(0, 10_000).mapToObj(this::createRequest).toList();
    requests.forEach(request -> journal.submit(request).join());
    requests.subList(9_900, 10_000).forEach(applied::remove);

    assertThat(journal.redeliverEvents(null, System.nanoTime()))
        .containsEntry("redelivered", 10_000L)
        .containsEntry("lost_and_reapplied", 100L);
    assertThat(applied).isEqualTo(Set.copyOf(requests));
  }

  private Request createRequest(int number) {
    return new Request.OneShot(
        "id-" + number, List.of(Operations.putDocument("trips", "key", "{}")));
  }

  private CompletableFuture<Reply> applyOnce(Request request) {
    boolean isDuplicate = !applied.add(request);
    return CompletableFuture.completedFuture(
        new Reply(null, Status.COMMITTED, List.of(), null, isDuplicate, false, null, null));
  }
}
