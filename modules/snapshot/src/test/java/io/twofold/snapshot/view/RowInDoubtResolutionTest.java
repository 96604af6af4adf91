package io.twofold.snapshot.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowInDoubtResolutionTest {
  @Test
  void pageOfADroppedTableIsEmptyAndResumesAfterItsLastRow() {
    byte[] key = new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(1)).writeByte(7).toByteArray();
    ShardView.Query query = new ShardView.Query(new byte[] {1}, new byte[] {2}, false, 1, 1);
    ShardView.Page stored =
        new ShardView.Page(List.of(new ReplicatedStore.Entry(key, new byte[] {0})), true);

    ScanPage page = new RowInDoubtResolution(Catalog.EMPTY).settlePage(query, stored, false);

    assertThat(page.entries()).isEmpty();
    assertThat(page.resumeKey()).isEqualTo(Arrays.copyOf(key, key.length + 1));
  }
}
