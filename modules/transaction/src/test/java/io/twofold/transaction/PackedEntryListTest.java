package io.twofold.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.replication.ReplicatedStore.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedEntryListTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 400, 10_001})
  void returnsSmallAndLargeEntriesInOrder(int entryCount) {
    List<Entry> entries =
        IntStream.range(0, entryCount).mapToObj(PackedEntryListTest::createEntry).toList();

    assertThat(PackedEntryList.packEntries(entries, PackedEntryListTest::formatEntry))
        .isEqualTo(entries.stream().map(PackedEntryListTest::formatEntry).toList());
  }

  private static Entry createEntry(int index) {
    String key = "k" + index;
    return new Entry(key.getBytes(UTF_8), key.repeat(index % 400).getBytes(UTF_8));
  }

  private static String formatEntry(Entry entry) {
    return new String(entry.key(), UTF_8) + "=" + new String(entry.value(), UTF_8);
  }
}
