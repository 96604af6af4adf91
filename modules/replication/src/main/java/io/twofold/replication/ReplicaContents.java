package io.twofold.replication;

import io.twofold.raft.LogPosition;
import io.twofold.raft.LogSummary;
import java.util.List;

/**
 * What a replica would hold if its whole log were committed.
 *
 * @param values the value of each requested key, which is empty if the key is absent
 * @param committed the last entry that the replica knows to be committed
 * @param leaderDependencies the encoded {@link Dependencies} in a leader's memory, or else empty
 */
public record ReplicaContents(
    LogSummary log, List<byte[]> values, LogPosition committed, byte[] leaderDependencies) {}
