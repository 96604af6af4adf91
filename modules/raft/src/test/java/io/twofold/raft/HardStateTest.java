package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.HardState.Provenance;
import io.twofold.runtime.ByteWriter;
import org.junit.jupiter.api.Test;

class HardStateTest {
  @Test
  void version2KeepsItsFieldsAndGainsASyncMarkerLocation() {
    ByteWriter version2 = new ByteWriter().writeByte(2);
    version2.writeVarint(7).writeInt(3).writeEnum(Provenance.RECOVERED);
    new LogPosition(4, 5).encode(version2);
    LogPosition.ORIGIN.encode(version2);
    Incarnations.EMPTY.raise(3, 11).encode(version2.writeLong(9));

    HardState migrated = HardState.fromBytes(version2.toByteArray());
    assertThat(migrated.syncMarkerLocationId).isEqualTo(HardState.UNKNOWN_LOCATION);
    migrated.syncMarkerLocationId = 13;
    HardState state = HardState.fromBytes(migrated.toBytes());

    assertThat(state.term).isEqualTo(7);
    assertThat(state.votedFor).isEqualTo(3);
    assertThat(state.committedConfiguration).isEqualTo(new LogPosition(4, 5));
    assertThat(state.recoveredIncarnation).isEqualTo(9);
    assertThat(state.acceptedIncarnations.get(3)).isEqualTo(11);
    assertThat(state.syncMarkerLocationId).isEqualTo(13);
  }
}
