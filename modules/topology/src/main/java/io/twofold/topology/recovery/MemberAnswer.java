package io.twofold.topology.recovery;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/** A node's answer to a {@link RecoveryRequest}. */
sealed interface MemberAnswer extends Message {
  /** The node has no report yet, for a reason that may end. */
  record Waiting(String reason) implements MemberAnswer {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeBoolean(false).writeString(reason);
    }
  }

  /**
   * The node has synced the request and stopped its replicas.
   *
   * @param metadataVersion that of its copy
   * @param knownPositions the encoded {@link io.twofold.replication.Dependencies} that it has heard
   *     of outside its logs
   * @param conflicts the entries that its logs lack although they extend past them
   */
  record Report(
      long metadataVersion,
      byte[] knownPositions,
      List<String> conflicts,
      List<ReplicaReport> replicas)
      implements MemberAnswer {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeBoolean(true)
          .writeVarint(metadataVersion)
          .writeBytes(knownPositions)
          .writeList(conflicts, (text, output) -> output.writeString(text))
          .writeList(replicas, ReplicaReport::encode);
    }
  }

  static MemberAnswer decode(ByteReader reader) {
    return reader.readBoolean()
        ? new Report(
            reader.readVarint(),
            reader.readBytes(),
            reader.readList(ByteReader::readString),
            reader.readList(ReplicaReport::decode))
        : new Waiting(reader.readString());
  }
}
