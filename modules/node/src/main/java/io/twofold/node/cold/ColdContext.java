package io.twofold.node.cold;

import io.micrometer.core.instrument.Counter;
import io.twofold.document.cold.ColdConnection;
import io.twofold.replication.ClusterContext;
import io.twofold.topology.Topology;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the leaders of one node share.
 *
 * @param transferWorker has {@link SegmentTransfers#CONCURRENT_COUNT} threads
 * @param transferCount the transfers that are running
 */
record ColdContext(
    Topology topology,
    ClusterContext cluster,
    ColdConnection connection,
    LeaderReports reports,
    Executor transferWorker,
    AtomicInteger transferCount,
    Counter movedCounter,
    Counter failedTransferCounter) {}
