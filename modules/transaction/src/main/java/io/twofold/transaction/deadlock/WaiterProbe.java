package io.twofold.transaction.deadlock;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * A probe that a coordinator forwards to a participant.
 *
 * @param candidates the holders at the end of {@code path} that await this participant's answer
 */
public record WaiterProbe(long probeId, WaitPath path, List<PathMember> candidates)
    implements Message {
  static WaiterProbe decode(ByteReader reader) {
    return new WaiterProbe(
        reader.readLong(), WaitPath.decode(reader), reader.readList(PathMember::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    path.encode(writer.writeLong(probeId));
    writer.writeList(candidates, PathMember::encode);
  }
}
