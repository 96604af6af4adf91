package io.twofold.document.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdPointer;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.ColdSource;
import io.twofold.document.cold.SegmentId;
import io.twofold.document.json.PathCache;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pages of a {@link DocumentView} over cold documents. */
class ColdViewTest {
  private static final int COLD_COUNT = 2_000;
  private static final int LOCAL_COUNT = 500;
  private static final byte[] TEXT = "[1]".getBytes(UTF_8);

  private final NavigableMap<ByteKey, byte[]> records = new TreeMap<>();
  private int scannedBodyCount;

  @Test
  void pagesOfColdDocumentsDoNotEachScanTheLaterBodies() {
    IntStream.range(0, COLD_COUNT + LOCAL_COUNT).forEach(this::addDocument);
    ByteWriter record = new ByteWriter().writeString("key").writeVarint(TEXT.length);
    ColdRead read = new ColdRead.Found(record.writeBytes(Zstd.compress(TEXT)).toByteArray());
    ColdSource source =
        pointers -> Collections.nCopies(pointers.size(), CompletableFuture.completedFuture(read));
    ShardView view =
        new DocumentView(
            new RecordsView(), new ColdViewReader(source, Runnable::run, Runnable::run));

    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    byte[] fromKey = {DocumentFormat.BODY_KEYSPACE};
    for (boolean hasMore = true; hasMore; ) {
      List<ShardView.Page> pages = new ArrayList<>();
      view.scan(
          fromKey, new byte[] {DocumentFormat.BODY_KEYSPACE + 1}, 1 << 20, pages::add, _ -> {});
      entries.addAll(pages.getFirst().entries());
      hasMore = pages.getFirst().hasMore();
      fromKey = ShardView.Query.ofKey(entries.getLast().key()).toKey();
    }

    assertThat(entries)
        .hasSize(COLD_COUNT + LOCAL_COUNT)
        .allMatch(
            entry -> Arrays.equals(DocumentFormat.decodeViewBody(entry.value()).read(""), TEXT));
    assertThat(scannedBodyCount).isEqualTo(2 * LOCAL_COUNT);
  }

  private void addDocument(int index) {
    ByteKey key = DocumentKeys.encode(1, Integer.toString(10_000 + index));
    if (index >= COLD_COUNT) {
      DocumentFormat.encodeDocument(key, TEXT, 0)
          .forEach(entry -> records.put(new ByteKey(entry.key()), entry.value()));
      return;
    }
    Head head = new Head();
    head.size = TEXT.length;
    head.cold = new ColdBody(new ColdPointer(new SegmentId(1, 1), index, 1, 0), 0, List.of());
    records.put(
        new ByteKey(DocumentFormat.toRecordKey(DocumentFormat.HEAD_KEYSPACE, key)),
        head.encode(new ByteWriter(), new PathCache()).toByteArray());
  }

  private final class RecordsView implements ShardView {
    @Override
    public void scan(
        ShardView.Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
      Map<ByteKey, byte[]> range =
          records.subMap(new ByteKey(query.fromKey()), new ByteKey(query.toKey()));
      List<ReplicatedStore.Entry> entries =
          range.entrySet().stream()
              .limit(query.maxCount())
              .map(record -> new ReplicatedStore.Entry(record.getKey().bytes(), record.getValue()))
              .toList();
      scannedBodyCount += query.fromKey()[0] == DocumentFormat.BODY_KEYSPACE ? entries.size() : 0;
      onPage.accept(new ShardView.Page(entries, entries.size() < range.size()));
    }

    @Override
    public void close() {}
  }
}
