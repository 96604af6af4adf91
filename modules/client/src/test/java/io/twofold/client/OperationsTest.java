package io.twofold.client;

import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.toValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperationsTest {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final Map<String, Value> VALUES = Map.of("stock", Value.of(2));

  @Test
  void rowFactoriesBuildTheirOperations() {
    assertThat(Operations.getRow("t", KEY)).isEqualTo(new Operation.RowGet("t", KEY, false));
    assertThat(Operations.scanRows("t", KEY, 5, "cursor"))
        .isEqualTo(new Operation.RowScan("t", KEY, Map.of(), Map.of(), 5, "cursor"));
    assertThat(Operations.insertRow("t", KEY, VALUES))
        .isEqualTo(new Operation.RowInsert("t", KEY, VALUES));
    assertThat(Operations.putRow("t", KEY, VALUES))
        .isEqualTo(new Operation.RowPut("t", KEY, VALUES));
    assertThat(Operations.updateRow("t", KEY, VALUES))
        .isEqualTo(new Operation.RowUpdate("t", KEY, VALUES));
    assertThat(Operations.addToRow("t", KEY, VALUES))
        .isEqualTo(new Operation.RowAdd("t", KEY, VALUES));
    assertThat(Operations.deleteRow("t", KEY)).isEqualTo(new Operation.RowDelete("t", KEY));
    assertThat(Operations.checkRow("t", KEY, VALUES))
        .isEqualTo(new Operation.RowCheck("t", KEY, true, VALUES, Map.of(), Map.of()));
  }

  @Test
  void documentFactoriesBuildTheirOperations() {
    assertThat(Operations.getDocument("c", "k", "/p"))
        .isEqualTo(new Operation.DocumentGet("c", "k", "/p", false));
    assertThat(Operations.insertDocument("c", "k", "1"))
        .isEqualTo(new Operation.DocumentInsert("c", "k", "1"));
    assertThat(Operations.putDocument("c", "k", "1"))
        .isEqualTo(new Operation.DocumentPut("c", "k", "1"));
    assertThat(Operations.setInDocument("c", "k", "/p", "1"))
        .isEqualTo(new Operation.DocumentSet("c", "k", "/p", "1", false));
    assertThat(Operations.appendToDocument("c", "k", "/p", "1"))
        .isEqualTo(new Operation.DocumentAppend("c", "k", "/p", "1", false));
    assertThat(Operations.createOrAppendToDocument("c", "k", "/p", "1"))
        .isEqualTo(new Operation.DocumentAppend("c", "k", "/p", "1", true));
    assertThat(Operations.unsetInDocument("c", "k", "/p"))
        .isEqualTo(new Operation.DocumentUnset("c", "k", "/p"));
    assertThat(Operations.deleteDocument("c", "k"))
        .isEqualTo(new Operation.DocumentDelete("c", "k"));
    assertThat(Operations.checkDocument("c", "k", "/p", "1"))
        .isEqualTo(new Operation.DocumentCheck("c", "k", "/p", null, "1", null));
  }

  @Test
  void columnsPairsEachNameWithItsValue() {
    assertThat(columns("a", 1)).isEqualTo(Map.of("a", Value.of(1)));
    assertThat(columns("a", 1, "b", "x")).isEqualTo(Map.of("a", Value.of(1), "b", Value.of("x")));
    assertThat(columns("a", 1, "b", "x", "c", null))
        .isEqualTo(Map.of("a", Value.of(1), "b", Value.of("x"), "c", Value.NULL));
    assertThat(columns(Collections.singletonMap("a", null))).isEqualTo(Map.of("a", Value.NULL));
  }

  @Test
  void toValueConvertsEachSupportedType() {
    assertThat(toValue(Long.MAX_VALUE)).isEqualTo(Value.of(Long.MAX_VALUE));
    assertThat(toValue(0.5)).isEqualTo(Value.of(0.5));
    assertThat(toValue(true)).isEqualTo(Value.of(true));
    assertThat(toValue(Instant.EPOCH)).isEqualTo(Value.of(Instant.EPOCH));
    assertThat(toValue(new byte[] {1})).isEqualTo(Value.of(new byte[] {1}));
    assertThat(toValue(Value.of("x"))).isEqualTo(Value.of("x"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> toValue(new Object()))
        .withMessageContaining("java.lang.Object");
  }
}
