package io.twofold.bench;

import io.twofold.model.ClusterService;
import io.twofold.model.TransactionService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under test.
 *
 * @param resentRequestCount the number of requests that the client has had to send again
 * @param processes null unless the nodes run on this machine
 * @param operator null unless the cluster is temporary
 * @param clientFactory opens a further client, which is closed after the run
 */
public record BenchmarkTarget(
    TransactionService transactions,
    ClusterService cluster,
    LongSupplier resentRequestCount,
    @Nullable NodeProcesses processes,
    @Nullable ClusterOperator operator,
    Supplier<TransactionService> clientFactory) {
  /** Creates a target whose callers all share {@code transactions}. */
  public BenchmarkTarget(
      TransactionService transactions,
      ClusterService cluster,
      LongSupplier resentRequestCount,
      @Nullable NodeProcesses processes) {
    this(transactions, cluster, resentRequestCount, processes, null, () -> transactions);
  }
}
