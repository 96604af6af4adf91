package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Inspection.IndexBuild;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes.Index;
import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lists the unfinished indexes. Only the shards know whether an index is built, so this looks up an
 * empty range of each that it has not yet seen serve. Thread-safe.
 */
final class IndexBuildInspector {
  private static final int MAX_LOOKUP_COUNT = 50;
  private static final int LOOKUP_TIMEOUT_MS = 750;

  /** Part of a shard's refusal of a lookup in an index that it has not built (R113). */
  private static final String BUILD_REFUSAL = " is building ";

  private record IndexId(int storeId, int indexId) {}

  private final SchemaChanger changer;

  /** Has only indexes of the catalog. An index that is rebuilt gets another id. */
  private final Set<IndexId> builtIds = ConcurrentHashMap.newKeySet();

  private CompletableFuture<List<IndexBuild>> runningListing =
      CompletableFuture.completedFuture(List.of());

  IndexBuildInspector(SchemaChanger changer) {
    this.changer = changer;
  }

  /** Concurrent callers share one listing. It omits an index whose shards do not answer. */
  synchronized CompletableFuture<List<IndexBuild>> listBuilds() {
    if (runningListing.isDone()) {
      runningListing = startListing(changer.topology().getMetadata().catalog());
    }
    return runningListing;
  }

  private CompletableFuture<List<IndexBuild>> startListing(Catalog catalog) {
    Set<IndexId> ids = new HashSet<>();
    List<CompletableFuture<Optional<IndexBuild>>> builds = new ArrayList<>();
    for (StoreName store : catalog.listStores()) {
      for (Index index : store.getIndexes(catalog).definitions()) {
        IndexId id = new IndexId(store.getId(catalog), index.id());
        ids.add(id);
        if ((index.isPending() || !builtIds.contains(id)) && builds.size() < MAX_LOOKUP_COUNT) {
          builds.add(inspectIndex(store, index, id));
        }
      }
    }
    builtIds.retainAll(ids);
    return CompletableFuture.allOf(builds.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> builds.stream().flatMap(build -> build.join().stream()).toList());
  }

  private CompletableFuture<Optional<IndexBuild>> inspectIndex(
      StoreName store, Index index, IndexId id) {
    if (builtIds.contains(id)) {
      return CompletableFuture.completedFuture(
          Optional.of(new IndexBuild(store.toString(), index.name(), true, null)));
    }
    Request lookup =
        new Request.OneShot(
            null, List.of(PendingIndexes.createEmptyLookup(store, index)), LOOKUP_TIMEOUT_MS);
    return changer
        .gateway()
        .submitPoll(lookup)
        .thenApply(reply -> findBuild(store, index, id, reply));
  }

  private Optional<IndexBuild> findBuild(StoreName store, Index index, IndexId id, Reply reply) {
    TransactionError error = reply.error();
    if (error == null) {
      builtIds.add(id);
    }
    String problem = error != null && error.code() == ErrorCode.TOO_LARGE ? error.message() : null;
    boolean isBuilding =
        problem != null || (error != null && error.message().contains(BUILD_REFUSAL));
    return isBuilding || index.isPending()
        ? Optional.of(
            new IndexBuild(store.toString(), index.name(), builtIds.contains(id), problem))
        : Optional.empty();
  }
}
