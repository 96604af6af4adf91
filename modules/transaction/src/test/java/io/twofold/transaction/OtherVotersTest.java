package io.twofold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OtherVotersTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, ShardId.MAX_SHARDS_PER_ROLE})
  void suffixKeepsAnyNumberOfVoters(int voterCount) {
    List<ShardId> voters =
        IntStream.range(0, voterCount)
            .mapToObj(
                index ->
                    ShardId.of(
                        index % 2 == 0 ? Role.DOCUMENT : Role.ROW,
                        ShardId.MAX_SHARDS_PER_ROLE - 1 - index))
            .toList();
    ByteWriter writer = new ByteWriter();

    OtherVoters.encodeSuffix(voters, writer);

    assertThat(writer.size() == 0).isEqualTo(voters.isEmpty());
    assertThat(OtherVoters.decodeSuffix(new ByteReader(writer.array(), 0, writer.size())))
        .isEqualTo(voters);
  }
}
