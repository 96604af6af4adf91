package io.twofold.api.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.v1.Proto;
import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The kinds of {@code Value} that travel as text. */
class TypedTextTest {
  @Test
  void longDecimalStaysANumber() {
    Value debt = Value.of(new BigDecimal("1.0125").pow(36));

    assertThat(ValueWire.fromProto(ValueWire.toProto(debt))).isEqualTo(debt);
  }

  @Test
  void invalidTextIsRefused() {
    for (Proto.Value.Builder value :
        List.of(
            Proto.Value.newBuilder().setDecimalValue("12,50"),
            Proto.Value.newBuilder().setDecimalValue("1".repeat(2_000)),
            Proto.Value.newBuilder().setDateValue("2027-02-30"),
            Proto.Value.newBuilder().setUuidValue("1-2-3-4-5"))) {
      assertThatThrownBy(() -> ValueWire.fromProto(value.build()))
          .hasMessageContaining("is not a valid");
    }
  }

  @Test
  void feedEntryOfAnEarlierReleaseKeepsItsInvalidText() {
    Proto.Field.Builder field =
        Proto.Field.newBuilder()
            .setName("note")
            .setValue(Proto.Value.newBuilder().setDecimalValue("12,50"));
    Proto.FeedTransaction.Builder entry = Proto.FeedTransaction.newBuilder();
    entry.addOperationsBuilder().getRowPutBuilder().setTable("notes").addValues(field);

    assertThat(FeedWire.decodeContent(entry.build().toByteArray()).operations())
        .containsExactly(
            new Operation.RowPut("notes", Map.of(), Map.of("note", Value.of("12,50"))));
  }
}
