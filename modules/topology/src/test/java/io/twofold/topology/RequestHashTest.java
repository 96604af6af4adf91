package io.twofold.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestHashTest {
  @Test
  void hashCoversOnlyTheFieldNumbersAndValuesThatAreSet() {
    assertThat(RequestHash.computeHash("stop")).isEqualTo(computeHashOfHex("000473746f70"));
    assertThat(RequestHash.computeHash(new ClusterChange.SetSetting("k", "v")))
        .isEqualTo(computeHashOfHex("0242060a016b120176"));
    assertThat(RequestHash.computeHash(new ClusterChange.Recover(List.of("n"), false)))
        .as("salvage is omitted")
        .isEqualTo(computeHashOfHex("0252030a016e"));
  }

  @Test
  void changesWithEqualArgumentsHaveDifferentHashes() {
    assertThat(
            Stream.of(
                    "a",
                    new SchemaChange.DropTable("a"),
                    new SchemaChange.DropTable("b"),
                    new SchemaChange.DetachTable("a"),
                    new SchemaChange.DropCollection("a"),
                    new SchemaChange.SetBounds("a", "b", Value.NULL, null),
                    new SchemaChange.SetBounds("a", "b", null, Value.NULL))
                .map(RequestHash::computeHash))
        .doesNotHaveDuplicates();
  }

  private static long computeHashOfHex(String hex) {
    return UUID.nameUUIDFromBytes(HexFormat.of().parseHex(hex)).getLeastSignificantBits();
  }
}
