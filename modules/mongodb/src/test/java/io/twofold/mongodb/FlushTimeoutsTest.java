package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.store.DocumentKeys;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FlushTimeoutsTest {
  private final FlushTimeouts timeouts = new FlushTimeouts(5_000);

  @Test
  void thirdAttemptOfOneDocumentGetsTheServersTransactionLifetime() {
    assertThat(listTimeoutsMs("a")).containsExactly(5_000L, 10_000L, 60_000L, 120_000L);
  }

  @Test
  void timeoutOfSeveralDocumentsOnlyDoubles() {
    assertThat(listTimeoutsMs("a", "b")).containsExactly(5_000L, 10_000L, 20_000L, 40_000L);
  }

  private List<Long> listTimeoutsMs(String... names) {
    List<Write> writes =
        Stream.of(names).map(name -> new Write(DocumentKeys.encode(1, name), 1, 2, null)).toList();
    return Stream.generate(
            () -> {
              long timeoutMs = timeouts.getTimeoutMs(writes);
              timeouts.recordTimeout(writes);
              return timeoutMs;
            })
        .limit(4)
        .toList();
  }
}
