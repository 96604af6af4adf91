package io.twofold.runtime;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a node says about itself when it connects to another (R20).
 *
 * @param requirements two nodes exchange messages only if these are equal
 * @param attributes further facts, which may differ. A peer sees them as of its last connection.
 */
public record PeerIdentity(Map<String, String> requirements, Map<String, String> attributes)
    implements Message {
  /** The identity of a node that has not read its data directory yet. */
  public static final PeerIdentity UNSET = new PeerIdentity(Map.of(), Map.of());

  public PeerIdentity {
    requirements = Collections.unmodifiableMap(new TreeMap<>(requirements));
    attributes = Collections.unmodifiableMap(new TreeMap<>(attributes));
  }

  public static PeerIdentity decode(ByteReader reader) {
    return new PeerIdentity(reader.readStringMap(), reader.readStringMap());
  }

  public boolean matches(PeerIdentity other) {
    return requirements.equals(other.requirements);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeStringMap(requirements).writeStringMap(attributes);
  }
}
