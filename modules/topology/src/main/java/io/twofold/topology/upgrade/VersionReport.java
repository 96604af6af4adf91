package io.twofold.topology.upgrade;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * A node's answer to a {@link VersionSurvey}.
 *
 * @param maxVersion the highest cluster version of the running release
 * @param requiredVersion the version that its data directory durably requires
 * @param clusterVersion the version whose features it uses
 */
record VersionReport(int maxVersion, int requiredVersion, int clusterVersion) implements Message {
  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(maxVersion).writeVarint(requiredVersion).writeVarint(clusterVersion);
  }

  static VersionReport decode(ByteReader reader) {
    return new VersionReport(
        reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readVarintAsInt());
  }
}
