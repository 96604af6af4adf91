package io.twofold.replication;

import io.twofold.raft.LogSummary;
import java.util.List;

/**
 * What a replica would hold if its whole log were committed.
 *
 * @param values the value of each requested key, which is empty if the key is absent
 */
public record ReplicaContents(LogSummary log, List<byte[]> values) {}
