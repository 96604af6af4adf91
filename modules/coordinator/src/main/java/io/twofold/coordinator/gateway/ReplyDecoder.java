package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import java.util.List;

/**
 * Answers a call from its coordinator's reply, under a catalog that fits the results. Thread-safe.
 */
record ReplyDecoder(
    EventLoop timerLoop,
    RequestBinder binder,
    ResultWorker resultWorker,
    CallResponder responder,
    CatalogRefresher refresher) {
  void answerCall(ClientCall call, CoordinatorReply reply) {
    if (reply.importedOutcome() != null) {
      matchImportedOutcome(call, reply.importedOutcome(), reply);
    } else {
      resultWorker.runDecoder(call, reply, () -> decodeReply(call, reply));
    }
  }

  /** Answers with {@code unmatched}, unless the request is the imported outcome's own. */
  private void matchImportedOutcome(ClientCall call, Outcome outcome, CoordinatorReply unmatched) {
    List<Catalog> sources = ImportedOutcomeMatcher.listSources(outcome, call.catalog);
    boolean isSourceFound = requireNonNull(outcome.origin()).isCatalogKnown() && !sources.isEmpty();
    if (!isSourceFound && !call.isCatalogFetched) {
      markAnswered(call);
      refresher.restartWithNewestCatalog(call);
      return;
    }
    ImportedOutcomeMatcher.Match match =
        new ImportedOutcomeMatcher(binder).findMatch(call, outcome, sources);
    if (match == null) {
      decodeReply(call, unmatched);
    } else if (!responder.tryDecodeReply(call, match.reply(), match.source())) {
      // An imported catalog has no newer version to fetch.
      decodeReply(call, match.reply().withoutResults());
    }
  }

  private void decodeReply(ClientCall call, CoordinatorReply reply) {
    if (!responder.tryDecodeReply(call, reply, call.catalog)) {
      markAnswered(call);
      if (call.openRequest().kind() == RequestView.Kind.EXECUTE) {
        // The transaction continues, so its coordinator must record the names that the reply shows.
        refresher.restartWithNewestCatalog(call);
        return;
      }
      Catalog sentCatalog = call.catalog;
      refresher.fetchCatalog(
          call,
          () ->
              resultWorker.runDecoder(call, reply, () -> decodeOrRerun(call, reply, sentCatalog)));
    }
  }

  /** A second send would be a duplicate, and would lack results that are too large to store. */
  private void decodeOrRerun(ClientCall call, CoordinatorReply reply, Catalog sentCatalog) {
    Catalog catalog =
        hasSameBinding(call) ? call.catalog : AddedColumns.extendCatalog(sentCatalog, call.catalog);
    if (!responder.tryDecodeReply(call, reply, catalog)) {
      timerLoop.execute(() -> refresher.rebinder().accept(call, 0));
    }
  }

  /** Returns whether the call's operations mean under its catalog what they did when sent. */
  private boolean hasSameBinding(ClientCall call) {
    try {
      return Fingerprints.areEqual(
          binder.bind(call.openRequest(), call.catalog, call).work().fingerprint(),
          call.getRequest().work().fingerprint());
    } catch (TwofoldException _) {
      return false;
    }
  }

  /** Notes that a call has a reply which cannot be read without a newer catalog. */
  private static void markAnswered(ClientCall call) {
    CoordinatorRequest sent = call.getRequest();
    call.isInDoubt |= sent.canDecide() && sent.attempt() == null;
  }
}
