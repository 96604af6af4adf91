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

  public static final String CLUSTER_VERSION_KEY = "cluster_version";
  public static final String MIN_VERSION_KEY = "min_cluster_version";
  public static final String MAX_VERSION_KEY = "max_cluster_version";

  public PeerIdentity {
    requirements = Collections.unmodifiableMap(new TreeMap<>(requirements));
    attributes = Collections.unmodifiableMap(new TreeMap<>(attributes));
  }

  public static PeerIdentity decode(ByteReader reader) {
    return new PeerIdentity(reader.readStringMap(), reader.readStringMap());
  }

  /** Returns whether the nodes have equal requirements and a cluster version in common (R77). */
  public boolean matches(PeerIdentity other) {
    return requirements.equals(other.requirements)
        && getVersionRange().overlaps(other.getVersionRange());
  }

  /** Returns the cluster versions that both the node's release and its data directory allow. */
  public VersionRange getVersionRange() {
    return new VersionRange(
        parseAttribute(MIN_VERSION_KEY, 0), parseAttribute(MAX_VERSION_KEY, Integer.MAX_VALUE));
  }

  /** Returns the cluster version whose features the node uses, or 0 before the founding. */
  public int getClusterVersion() {
    return parseAttribute(CLUSTER_VERSION_KEY, 0);
  }

  private int parseAttribute(String key, int defaultValue) {
    String text = attributes.get(key);
    return text == null ? defaultValue : Integer.parseInt(text);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeStringMap(requirements).writeStringMap(attributes);
  }
}
