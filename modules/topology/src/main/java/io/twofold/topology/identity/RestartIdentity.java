package io.twofold.topology.identity;

import io.twofold.runtime.PeerIdentity;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a handshake that describes the node's restart epoch (R303).
 *
 * @param rootId the id of the recovery epoch within which it applies
 */
record RestartIdentity(long rootId, @Nullable String requirement, Map<String, String> attributes) {
  private static final String REQUIREMENT_KEY = "restart epoch";

  PeerIdentity addTo(PeerIdentity identity) {
    Map<String, String> requirements = new TreeMap<>(identity.requirements());
    if (requirement != null) {
      requirements.put(REQUIREMENT_KEY, requirement);
    }
    Map<String, String> allAttributes = new TreeMap<>(identity.attributes());
    allAttributes.putAll(attributes);
    return new PeerIdentity(requirements, allAttributes);
  }

  /** Removes the requirement. */
  static PeerIdentity removeFrom(PeerIdentity identity) {
    if (!identity.requirements().containsKey(REQUIREMENT_KEY)) {
      return identity;
    }
    Map<String, String> requirements = new TreeMap<>(identity.requirements());
    requirements.remove(REQUIREMENT_KEY);
    return new PeerIdentity(requirements, identity.attributes());
  }
}
