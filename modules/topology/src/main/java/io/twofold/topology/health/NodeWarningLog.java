package io.twofold.topology.health;

import io.twofold.model.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each warning about a node once, when it has lasted for two polls. */
public final class NodeWarningLog {
  public static final int POLL_INTERVAL_MS = 2_000;

  private static final Logger logger = LoggerFactory.getLogger(NodeWarningLog.class);

  private Map<String, Integer> pollCounts = Map.of();

  public void onPoll(List<ClusterStatus.NodeStatus> nodes) {
    Map<String, Integer> newPollCounts = new HashMap<>();
    for (ClusterStatus.NodeStatus node : nodes) {
      for (String warning : node.warnings()) {
        String text = node.name() + ": " + warning;
        int pollCount = pollCounts.getOrDefault(text, 0) + 1;
        newPollCounts.put(text, pollCount);
        if (pollCount == 2) {
          logger.warn("{}", text);
        }
      }
    }
    pollCounts = newPollCounts;
  }
}
