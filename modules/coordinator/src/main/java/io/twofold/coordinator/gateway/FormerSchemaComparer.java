package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.Catalog;
import io.twofold.model.FormerDefinitions;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares a call that conflicts with its id's outcome under the {@link FormerDefinitions} of its
 * tables and collections (R15). The outcome is final, so the coordinator runs nothing.
 */
record FormerSchemaComparer(
    EventLoop timerLoop,
    RequestBinder binder,
    CoordinatorRouter router,
    CallResponder responder,
    CatalogRefresher refresher) {

  /** Answers {@code call}, with {@code conflict} unless it matches. Runs on the timer loop. */
  void compareCall(ClientCall call, Reply conflict) {
    List<Catalog> catalogs = listFormerCatalogs(call, call.catalog);
    boolean needsStrongHash = !catalogs.isEmpty() && mayReuseColumnName(binder, call);
    compareUnderNext(call, catalogs.iterator(), needsStrongHash, conflict);
  }

  /**
   * Returns whether {@code call} names tables and is valid now, so that it may be a new request. It
   * must then match no outcome from before cluster version 7 under a former definition of a table,
   * because no catalog has the renames of that time. Such an outcome has only the weak hash.
   */
  static boolean mayReuseColumnName(RequestBinder binder, ClientCall call) {
    if (call.openRequest().kind() != RequestView.Kind.TRANSACT
        || listStores(call).stream().noneMatch(StoreName::isTable)) {
      return false;
    }
    try {
      binder.bind(call.openRequest(), call.catalog, call);
      return true;
    } catch (TwofoldException _) {
      return false;
    }
  }

  /** Returns whether a table of {@code former} differs from its definition in {@code current}. */
  static boolean hasFormerTable(Catalog former, Catalog current) {
    return !current.tables().entrySet().containsAll(former.tables().entrySet());
  }

  /** Returns the earlier definitions of the stores of {@code call} in {@code catalog}. */
  static List<Catalog> listFormerCatalogs(ClientCall call, Catalog catalog) {
    if (catalog.formerDefinitions().isEmpty()) {
      return List.of();
    }
    // The comparisons of one call cost at most as much as the largest request.
    int maxCount = Math.max(1, Limits.MAX_REQUEST_BYTES / call.getRequestBytes());
    return FormerDefinitions.listCatalogs(catalog, listStores(call)).stream()
        .limit(maxCount)
        .toList();
  }

  static List<StoreName> listStores(ClientCall call) {
    return Requests.getOperations(call.decodeRequest()).stream()
        .map(StoreName::of)
        .distinct()
        .toList();
  }

  /**
   * Only a bound request gets an imported outcome, so this binds the call under a former definition
   * of any imported catalog. Its ids mean nothing here, so a match with another outcome is ignored.
   */
  private void compareWithImportedOutcome(ClientCall call, Reply conflict) {
    CoordinatorRequest bound =
        call.catalog.importedCatalogs().stream()
            .filter(_ -> conflict.outcome() != null)
            .flatMap(source -> listFormerCatalogs(call, source).stream())
            .map(
                former ->
                    tryBind(
                        call,
                        former
                            .withVersion(call.catalog.version())
                            .withShardMap(call.catalog.changedShardMap())))
            .filter(request -> request != null && request.id() != null)
            .findFirst()
            .orElse(null);
    if (bound == null) {
      responder.complete(call, conflict);
      return;
    }
    router.deliver(
        RoutedCall.of(
            bound,
            reply -> {
              if (!tryAnswer(call, bound, reply)) {
                responder.complete(call, conflict);
              }
            }));
  }

  private void compareUnderNext(
      ClientCall call, Iterator<Catalog> catalogs, boolean needsStrongHash, Reply conflict) {
    if (!catalogs.hasNext()) {
      compareWithImportedOutcome(call, conflict);
      return;
    }
    Runnable onConflict =
        () -> timerLoop.execute(() -> compareUnderNext(call, catalogs, needsStrongHash, conflict));
    Catalog former = catalogs.next();
    CoordinatorRequest bound = tryBind(call, former);
    // Without its id, a read would run.
    if (bound == null || bound.id() == null) {
      onConflict.run();
    } else {
      CoordinatorRequest sent =
          needsStrongHash && hasFormerTable(former, call.catalog)
              ? bound.withWork(
                  bound.work().withFingerprint(Fingerprints.clearWeakHash(bound.fingerprint())))
              : bound;
      router.deliver(
          RoutedCall.of(sent, reply -> onReply(call, sent, reply, conflict, onConflict)));
    }
  }

  private @Nullable CoordinatorRequest tryBind(ClientCall call, Catalog catalog) {
    try {
      return binder.bindForComparison(call.openRequest(), catalog, call);
    } catch (TwofoldException _) {
      return null;
    }
  }

  private void onReply(
      ClientCall call,
      CoordinatorRequest sent,
      CoordinatorReply reply,
      Reply conflict,
      Runnable onConflict) {
    if (tryAnswer(call, sent, reply)) {
      return;
    }
    if (reply.status() == Status.COMMITTED || reply.status() == Status.ABORTED) {
      responder.complete(call, createReply(call, sent, reply));
    } else if (reply.importedOutcome() != null) {
      // No definition of this cluster applies to it.
      responder.complete(call, conflict);
    } else {
      onConflict.run();
    }
  }

  /** Returns true after a reply that is not final, or whose imported outcome is the call's own. */
  private boolean tryAnswer(ClientCall call, CoordinatorRequest sent, CoordinatorReply reply) {
    if (reply.redelivery() == CoordinatorReply.Redelivery.REBIND) {
      call.isInDoubt = true;
      timerLoop.execute(() -> refresher.restartStaleCall(call, sent));
      return true;
    }
    Outcome imported = reply.importedOutcome();
    ImportedOutcomeMatcher.Match match =
        imported == null
            ? null
            : new ImportedOutcomeMatcher(binder)
                .findMatch(
                    call, imported, ImportedOutcomeMatcher.listSources(imported, call.catalog));
    if (match != null) {
      responder.complete(call, createReply(call, sent, match.reply()));
      return true;
    }
    if (reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN) {
      responder.refuse(call, Status.UNKNOWN, requireNonNull(reply.error()).toInDoubtError());
      return true;
    }
    return false;
  }

  /** Stored results are omitted, since they may have values that were dropped. */
  private static Reply createReply(
      ClientCall call, CoordinatorRequest sent, CoordinatorReply reply) {
    boolean hasNoResults =
        reply.error() == null && reply.results() != null && reply.results().isEmpty();
    return new Reply(
        sent.id(),
        reply.status(),
        Collections.nCopies(hasNoResults ? call.openRequest().getOperationCount() : 0, Result.NONE),
        reply.error(),
        reply.duplicate(),
        reply.error() == null && !hasNoResults,
        null,
        null);
  }
}
