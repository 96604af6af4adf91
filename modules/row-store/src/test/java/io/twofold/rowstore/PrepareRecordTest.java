package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.addToDepot;
import static io.twofold.rowstore.TestTables.deleteDepot;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.putDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.Settings;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins the stored format, which all releases share. */
class PrepareRecordTest {
  private static final String HEADER = "01" + "01" + "020102" + "01" + "040000000004";
  private static final String ADDS = "05018101810101" + "03" + "02";
  private static final String STOCK_SUMS = "00" + "070700";
  private static final String TOTAL_SUMS = "01" + "0a000a";
  private static final String OTHER_HOLDS =
      ("05018101810202" + "01" + "0f01010e010002000000000000000000")
          + ("05018101810302" + "02")
          + ("05018101810400" + "00");

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS);

  private Entry prepareRecord() {
    shard.commit(putDepot(1, 10));
    shard
        .begin()
        .prepare(
            addToDepot(1, "total", 5, "stock", -4), putDepot(2, 7), deleteDepot(3), getDepot(4));
    return shard.listPrepareRecords().getFirst();
  }

  @Test
  void everyKindOfHoldKeepsItsEncoding() {
    assertThat(HexFormat.of().formatHex(prepareRecord().value()))
        .isEqualTo(HEADER + ADDS + STOCK_SUMS + TOTAL_SUMS + OTHER_HOLDS);
  }

  @Test
  void addsInTheDescendingOrderOfEarlierReleasesAreApplied() {
    byte[] value = HexFormat.of().parseHex(HEADER + ADDS + TOTAL_SUMS + STOCK_SUMS + OTHER_HOLDS);
    PreparedWrite adds = PreparedWrite.decodeAll(prepareRecord().key(), value).getFirst();
    TableLayout layout = new TableLayout(shard.catalog.getTable("depots"));

    byte[] row = adds.applyTo(RowCodec.encode(new Value[] {Value.of(10), Value.of(1)}), layout);

    assertThat(layout.decodeValues(row)).startsWith(Value.of(6), Value.of(6));
  }
}
