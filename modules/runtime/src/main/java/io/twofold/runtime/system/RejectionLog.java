package io.twofold.runtime.system;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs rejected connections, once in each interval for a host and cause, since peers redial. */
final class RejectionLog {
  static final long INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(RejectionLog.class);
  private static final int MAX_WARNINGS_PER_INTERVAL = 256;

  private final Set<String> loggedKeys = new HashSet<>();
  private long intervalStartNs;

  /** Returns false if the warning is suppressed. */
  synchronized boolean logRejection(@Nullable SocketAddress peer, String cause, long nowNs) {
    if (loggedKeys.isEmpty() || nowNs - intervalStartNs >= INTERVAL_NS) {
      loggedKeys.clear();
      intervalStartNs = nowNs;
    }
    String host = peer instanceof InetSocketAddress address ? address.getHostString() : "";
    if (loggedKeys.size() == MAX_WARNINGS_PER_INTERVAL || !loggedKeys.add(host + " " + cause)) {
      return false;
    }
    LOG.warn("Closing the connection with {}: {}", peer, cause);
    return true;
  }
}
