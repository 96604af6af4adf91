package io.twofold.bench.fleet;

import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Outcome;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the cluster has acknowledged, and the violations seen so far. Thread-safe. */
public final class Ledger {
  private static final int MAX_REPORTED_VIOLATIONS = 20;

  private final VehicleRecords vehicles;
  private final AtomicLongArray suppliedStock;
  private final Queue<Unresolved> unresolved = new ConcurrentLinkedQueue<>();
  private final Set<String> resolvedIds = ConcurrentHashMap.newKeySet();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final AtomicLong violationCount = new AtomicLong();
  private volatile @Nullable ExpiryCutoff expiryCutoff;
  private volatile boolean hasTariff;

  /** Learns, exactly once, whether a transaction applied. */
  public interface InDoubtResolution {
    void settle(boolean isApplied);
  }

  private record Unresolved(String id, InDoubtResolution inDoubtResolution) {}

  public Ledger(Fleet fleet) {
    vehicles = new VehicleRecords(fleet.getVehicleCount());
    suppliedStock = new AtomicLongArray(fleet.getDepotCount());
  }

  VehicleRecords getVehicles() {
    return vehicles;
  }

  /** Has the audits accept the loss of readings that are older than {@code period}. */
  public ExpiryCutoff expectExpiry(Fleet fleet, Duration period) {
    ExpiryCutoff cutoff = new ExpiryCutoff(vehicles, fleet.getVehicleCount(), period);
    cutoff.takeSample();
    expiryCutoff = cutoff;
    return cutoff;
  }

  /** Has the audits expect the fees of {@link BusinessRules} in every billing row. */
  public void expectTariff() {
    hasTariff = true;
  }

  long computeFeeCents(long readingCount) {
    return hasTariff ? BusinessRules.computeFeeCents(readingCount) : 0;
  }

  boolean mayHaveExpired(int vehicle, int sequence) {
    ExpiryCutoff cutoff = expiryCutoff;
    return cutoff != null && cutoff.mayHaveExpired(vehicle, sequence);
  }

  void addSuppliedStock(int depot, long quantity) {
    suppliedStock.addAndGet(depot, quantity);
  }

  long getSuppliedStock(int depot) {
    return suppliedStock.get(depot);
  }

  /** Settles a transaction by its last reply, or in {@link #resolveUnknown} if that is UNKNOWN. */
  public void recordReply(String id, Reply reply, InDoubtResolution inDoubtResolution) {
    switch (reply.status()) {
      case UNKNOWN -> unresolved.add(new Unresolved(id, inDoubtResolution));
      case COMMITTED -> inDoubtResolution.settle(true);
      case RETRY -> inDoubtResolution.settle(false);
      default -> {
        if (Outcome.of(reply) != Outcome.REJECTED
            && !(reply.status() == Status.ABORTED && resolvedIds.contains(id))) {
          addViolation(id + " was answered " + reply.status() + ": " + reply.error());
        }
        inDoubtResolution.settle(false);
      }
    }
  }

  /**
   * Allows ABORTED as the outcome of {@code ids}, which are resolved while their callers resend.
   */
  public void expectResolutions(List<String> ids) {
    resolvedIds.addAll(ids);
  }

  /** Makes the outcome of each UNKNOWN transaction final. */
  public void resolveUnknown(TransactionService service) {
    List<Unresolved> pending =
        Stream.generate(unresolved::remove).limit(unresolved.size()).toList();
    BulkRunner.forEachRange(
        pending.size(), 200, (start, end) -> resolveAll(service, pending.subList(start, end)));
  }

  private static void resolveAll(TransactionService service, List<Unresolved> transactions) {
    List<Reply> replies =
        BulkRunner.resolveAll(service, transactions.stream().map(Unresolved::id).toList());
    for (int i = 0; i < replies.size(); i++) {
      transactions.get(i).inDoubtResolution.settle(replies.get(i).isCommitted());
    }
  }

  public void addViolation(String description) {
    if (violationCount.incrementAndGet() <= MAX_REPORTED_VIOLATIONS) {
      violations.add(description);
    }
  }

  public long getViolationCount() {
    return violationCount.get();
  }

  /** Returns the descriptions of the first violations. */
  public List<String> getViolations() {
    return List.copyOf(violations);
  }
}
