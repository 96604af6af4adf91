package io.twofold.runtime.system;

import io.twofold.runtime.DecodingException;
import io.twofold.runtime.PeerIdentity;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides with which peers this node exchanges messages. Thread-safe. */
final class PeerAdmission {
  private final String clusterId;
  private final int nodeId;
  private final long processId = new SecureRandom().nextLong();
  private final Map<Integer, PeerIdentity> peerIdentities = new ConcurrentSkipListMap<>();
  private volatile PeerIdentity identity = PeerIdentity.UNSET;
  private volatile Set<String> revokedNodeNames = Set.of();

  PeerAdmission(String clusterId, int nodeId) {
    this.clusterId = clusterId;
    this.nodeId = nodeId;
  }

  void setIdentity(PeerIdentity newIdentity) {
    identity = newIdentity;
  }

  void setRevokedCertificates(Set<String> nodeNames) {
    revokedNodeNames = Set.copyOf(nodeNames);
  }

  Map<Integer, PeerIdentity> getPeerIdentities() {
    return Collections.unmodifiableMap(peerIdentities);
  }

  long getProcessId() {
    return processId;
  }

  Handshake createHandshake(
      int targetNodeId, IntFunction<@Nullable InetSocketAddress> addresses, boolean isProbe) {
    return new Handshake(
        clusterId,
        nodeId,
        targetNodeId,
        identity,
        processId,
        addresses.apply(nodeId),
        addresses.apply(targetNodeId),
        isProbe);
  }

  /** Throws unless the sender means this node of this cluster. */
  void requireOwnNode(Handshake handshake, boolean isSenderConnected) {
    if (handshake.targetNodeId() != nodeId) {
      throw new DecodingException(
          "the peer expects node %d here, but this is node %d"
              .formatted(handshake.targetNodeId(), nodeId));
    }
    if (!handshake.clusterId().equals(clusterId)) {
      // It matches no requirement, and lets status say why a member with a wrong file is absent.
      recordIdentity(handshake, isSenderConnected);
      throw new DecodingException("the peer belongs to another cluster");
    }
  }

  /**
   * Records the identity of a sender that runs at its node's address.
   *
   * @param isSenderConnected whether an admitted connection to the sender is open. Handshakes on
   *     different connections arrive in any order, and nothing would replace an outdated one while
   *     that connection lasts.
   */
  void recordIdentity(Handshake handshake, boolean isSenderConnected) {
    if (!handshake.identity().equals(PeerIdentity.UNSET)
        && (!isSenderConnected || admits(handshake))) {
      peerIdentities.put(handshake.senderNodeId(), handshake.identity());
    }
  }

  boolean isRevoked(String certifiedNodeName) {
    return revokedNodeNames.contains(certifiedNodeName);
  }

  /** Returns whether a connection may carry messages. */
  boolean admits(Handshake handshake) {
    return identity.matches(handshake.identity());
  }
}
