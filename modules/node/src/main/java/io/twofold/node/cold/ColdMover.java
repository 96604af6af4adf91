package io.twofold.node.cold;

import io.twofold.document.store.ColdHeads;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Tiering;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Runs the {@link CollectionSweep}s of one shard's leader, one step at a time, and replicates their
 * state.
 */
final class ColdMover {
  private static final InternalLimit PAGE_HEAD_COUNT =
      new InternalLimit("cold_page_head_count", 512, 2);
  private static final InternalLimit BATCH_DOCUMENT_COUNT =
      new InternalLimit("cold_batch_document_count", 16_384, 2);

  /** Of a sweep's longest delay. A document waits for one pass, and then for its segment. */
  private static final InternalLimit PASS_INTERVAL_PERCENT =
      new InternalLimit("cold_pass_interval_percent", 40, 1);

  /** A batch that compresses to a fifth of this fills one segment. */
  private static final long BATCH_TEXT_BYTES = 64 << 20;

  private static final long IDLE_DELAY_MS = 250;
  private static final long POLL_DELAY_MS = 100;
  private static final long BUSY_DELAY_MS = 20;

  /** Lets the loop do other work between the pages of a pass that is behind its schedule. */
  private static final long STEP_DELAY_MS = 2;

  private static final long FAILURE_DELAY_MS = 1_000;
  private static final long SAVE_INTERVAL_MS = 10_000;

  private final ColdContext context;
  private final ReplicatedStore store;
  private final ColdHeads heads;
  private final SegmentTransfers transfers;
  private final CollectionDirectory collections;
  private final EventLoop loop;

  /** By collection id, in the order of their next steps. */
  private final SequencedMap<Integer, CollectionSweep> sweeps = new LinkedHashMap<>();

  private long savedAtMs;

  ColdMover(
      ColdContext context, ReplicatedStore store, ColdHeads heads, Predicate<byte[]> isLocked) {
    this.context = context;
    this.store = store;
    this.heads = heads;
    this.transfers = new SegmentTransfers(context, store, heads, isLocked);
    this.collections = new CollectionDirectory(context.cluster().catalog());
    this.loop = store.loop();
    this.savedAtMs = loop.nowMs();
  }

  /** Loads the sweeps once the cluster has a cold tier. */
  void start() {
    if (collections.getCatalog().tiering().url() == null) {
      loop.schedule(IDLE_DELAY_MS, this::start);
      return;
    }
    store.scan(
        new byte[] {DocumentFormat.COLD_KEYSPACE, 0},
        new byte[] {DocumentFormat.COLD_KEYSPACE + 1},
        Integer.MAX_VALUE,
        Integer.MAX_VALUE,
        entries -> {
          for (ReplicatedStore.Entry entry : entries) {
            CollectionSweep sweep = CollectionSweep.decode(new ByteReader(entry.value()));
            sweeps.put(sweep.collectionId, sweep);
          }
          context.reports().addLeader(store, this::createReport);
          runStep();
        });
  }

  private ColdReport createReport() {
    long timeMs = context.topology().getClusterTimeMs();
    long floor = heads.getGeneration();
    String problem = null;
    for (CollectionSweep sweep : sweeps.values()) {
      floor = Math.min(floor, sweep.getFloor());
      if (sweep.problem != null) {
        problem = "shard " + store.shard() + ": " + sweep.problem;
      } else if (problem == null && sweep.getOverdueMs(timeMs) > 0) {
        problem =
            "shard %s is %d ms behind with collection %s"
                .formatted(
                    store.shard(),
                    sweep.getOverdueMs(timeMs),
                    collections.getName(sweep.collectionId));
      }
    }
    return new ColdReport(
        floor, sweeps.values().stream().map(CollectionSweep::getTally).toList(), problem);
  }

  private void runStep() {
    long timeMs = context.topology().getClusterTimeMs();
    if (timeMs == 0 || store.isCongested() || context.topology().getEpoch().isSalvaged()) {
      loop.schedule(POLL_DELAY_MS, this::runStep);
      return;
    }
    ClusterMetadata metadata = context.topology().getMetadata();
    // Between two steps, so the generation never rises during a segment's upload.
    heads.raiseGeneration(ColdSettings.getTiering(metadata).generation());
    followCatalog(metadata.catalog(), timeMs);
    long delayMs = POLL_DELAY_MS;
    for (CollectionSweep sweep : List.copyOf(sweeps.values())) {
      long sweepDelayMs = computeDelayMs(sweep, metadata, timeMs);
      if (sweepDelayMs == 0) {
        sweeps.putLast(sweep.collectionId, sweep);
        advanceSweep(sweep, metadata, timeMs);
        return;
      }
      delayMs = Math.min(delayMs, Math.max(BUSY_DELAY_MS, sweepDelayMs));
    }
    loop.schedule(delayMs, this::runStep);
  }

  private void followCatalog(Catalog catalog, long timeMs) {
    for (Tiering.Policy policy : catalog.tiering().policies()) {
      sweeps.computeIfAbsent(
          policy.collectionId(), id -> new CollectionSweep(id, heads.getGeneration()));
    }
    long rangeVersion = context.cluster().getShardMap().getRangeVersion(store.shard());
    for (CollectionSweep sweep : List.copyOf(sweeps.values())) {
      if (collections.isDropped(sweep.collectionId)) {
        deleteSweep(sweep);
      } else if (sweep.followCatalog(catalog, rangeVersion, timeMs)) {
        saveSweep(sweep);
      }
    }
  }

  private long computeDelayMs(CollectionSweep sweep, ClusterMetadata metadata, long timeMs) {
    if (sweep.pausedUntilMs > loop.nowMs()) {
      return sweep.pausedUntilMs - loop.nowMs();
    }
    if (sweep.getAfterMs() != CollectionSweep.RECALL && !PinLedger.read(metadata).isActive()) {
      return POLL_DELAY_MS;
    }
    long intervalMs =
        Math.min(
            sweep.getMaxDelayMs() * loop.getLimit(PASS_INTERVAL_PERCENT) / 100,
            ColdSettings.getGenerationLengthMs(metadata) / 2);
    return sweep.isScanned || isBatchFull(sweep)
        ? 0
        : sweep.cursor.computeDelayMs(intervalMs, timeMs);
  }

  private boolean isBatchFull(CollectionSweep sweep) {
    return sweep.candidates.size() >= loop.getLimit(BATCH_DOCUMENT_COUNT)
        || sweep.candidateBytes >= BATCH_TEXT_BYTES;
  }

  private void advanceSweep(CollectionSweep sweep, ClusterMetadata metadata, long timeMs) {
    if (isBatchFull(sweep) || (sweep.isScanned && !sweep.candidates.isEmpty())) {
      transferBatch(sweep);
    } else if (sweep.isScanned) {
      completePass(sweep);
    } else {
      scanPage(sweep, metadata, timeMs);
    }
  }

  private void scanPage(CollectionSweep sweep, ClusterMetadata metadata, long timeMs) {
    Predicate<ColdHeads.Summary> isDue = createFilter(sweep, metadata, timeMs);
    heads.scanHeads(
        sweep.beginPage(timeMs, heads.getGeneration()),
        loop.getLimit(PAGE_HEAD_COUNT),
        page -> {
          for (ColdHeads.Summary head : page) {
            if (isDue.test(head)) {
              sweep.addCandidate(head);
            } else {
              sweep.countHead(head);
            }
          }
          sweep.isScanned = page.isEmpty();
          if (!page.isEmpty()) {
            sweep.cursor.completePage(page.size(), DocumentKeys.getSuccessor(page.getLast().key()));
          }
          completeStep(sweep);
        });
  }

  private Predicate<ColdHeads.Summary> createFilter(
      CollectionSweep sweep, ClusterMetadata metadata, long timeMs) {
    long afterMs = sweep.getAfterMs();
    if (afterMs == CollectionSweep.RECALL) {
      return head -> head.cold() != null;
    }
    long rewrittenGeneration =
        heads.getGeneration() - ColdSettings.getRewriteIntervalMs(metadata) / 1_000;
    Predicate<ColdHeads.Summary> isOld =
        head ->
            head.cold() != null
                ? head.cold().getGeneration() <= rewrittenGeneration
                : afterMs == 0 || head.writeTimeMs() <= timeMs - afterMs;
    // A move raises the version, and would so abort the deletion of an expired document (R80).
    return metadata
        .catalog()
        .findExpiryPolicy(sweep.collectionId)
        .filter(policy -> !policy.isPaused())
        .map(
            policy ->
                isOld.and(
                    head ->
                        policy.resolveWriteTimeMs(head.writeTimeMs()) > timeMs - policy.afterMs()))
        .orElse(isOld);
  }

  private void transferBatch(CollectionSweep sweep) {
    boolean isStarted =
        transfers.tryTransfer(
            sweep,
            failure -> {
              if (failure != null) {
                sweep.problem = failure;
                sweep.pausedUntilMs = loop.nowMs() + FAILURE_DELAY_MS;
              }
              completeStep(sweep);
            });
    if (!isStarted) {
      sweep.pausedUntilMs = loop.nowMs() + BUSY_DELAY_MS;
      completeStep(sweep);
    }
  }

  private void completePass(CollectionSweep sweep) {
    sweep.completePass();
    if (sweep.getAfterMs() == CollectionSweep.RECALL && sweep.getTally().documentCount() == 0) {
      deleteSweep(sweep);
    } else {
      saveSweep(sweep);
    }
    loop.schedule(STEP_DELAY_MS, this::runStep);
  }

  private void completeStep(CollectionSweep sweep) {
    if (sweep.candidates.isEmpty() && loop.nowMs() - savedAtMs >= SAVE_INTERVAL_MS) {
      saveSweep(sweep);
    }
    loop.schedule(STEP_DELAY_MS, this::runStep);
  }

  private void saveSweep(CollectionSweep sweep) {
    savedAtMs = loop.nowMs();
    store.put(toRecordKey(sweep), sweep.toBytes());
  }

  private void deleteSweep(CollectionSweep sweep) {
    sweeps.remove(sweep.collectionId);
    store.delete(toRecordKey(sweep));
  }

  private static byte[] toRecordKey(CollectionSweep sweep) {
    return new ByteWriter()
        .writeByte(DocumentFormat.COLD_KEYSPACE)
        .writeVarint(sweep.collectionId)
        .toByteArray();
  }
}
