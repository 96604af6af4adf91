package io.twofold.coordinator.gateway;

import static java.util.Objects.requireNonNull;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.AmbiguousColumns;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares a request with an imported outcome (R15). The outcome's fingerprint and results hold the
 * table ids and value indexes of the cluster that decided it, so the request is bound again under
 * that cluster's catalog and its former definitions, and under no other. Thread-safe.
 */
record ImportedOutcomeMatcher(RequestBinder binder) {
  /** The stored reply to a request, whose results are encoded under {@code source}. */
  record Match(Catalog source, CoordinatorReply reply) {}

  /** Returns the imported catalogs under which {@code outcome} may have been decided. */
  static List<Catalog> listSources(Outcome outcome, Catalog catalog) {
    Outcome.Origin origin = requireNonNull(outcome.origin());
    return catalog.importedCatalogs().stream()
        .filter(
            source ->
                !origin.isCatalogKnown()
                    || OutcomeImport.computeCatalogId(source) == origin.catalogId())
        .toList();
  }

  /**
   * Returns null unless {@code call} is the outcome's own. Among several {@code sources}, each that
   * defines the request's table ids differently must match too, and no results are returned.
   */
  @Nullable Match findMatch(ClientCall call, Outcome outcome, List<Catalog> sources) {
    List<Match> matches = new ArrayList<>();
    List<Catalog> mismatches = new ArrayList<>();
    for (Catalog source : sources) {
      Match match = compareUnder(source, call, outcome);
      if (match == null) {
        mismatches.add(source);
      } else if (hasAmbiguousColumn(call, outcome, source, source)) {
        return null;
      } else {
        matches.add(match);
      }
    }
    if (matches.isEmpty()) {
      return findFormerMatch(call, outcome, sources);
    }
    Match first = matches.getFirst();
    List<Operation> operations = Requests.getOperations(call.decodeRequest());
    if (mismatches.stream()
        .anyMatch(other -> definesIdsDifferently(other, first.source, operations))) {
      return null;
    }
    return matches.stream()
            .skip(1)
            .anyMatch(other -> definesIdsDifferently(other.source, first.source, operations))
        ? new Match(first.source, first.reply.withoutResults())
        : first;
  }

  /**
   * Equal catalogs can have different pasts, so the call must match a former definition of each.
   * Stored results are omitted, since they may have values that were dropped.
   */
  private @Nullable Match findFormerMatch(ClientCall call, Outcome outcome, List<Catalog> sources) {
    if (!requireNonNull(outcome.origin()).isCatalogKnown()) {
      return null;
    }
    boolean omitsFormerTables =
        !Fingerprints.hasStrongHash(outcome.fingerprint())
            && FormerSchemaComparer.mayReuseColumnName(binder, call);
    Match match = null;
    for (Catalog source : sources) {
      match =
          FormerSchemaComparer.listFormerCatalogs(call, source).stream()
              .filter(
                  former ->
                      !omitsFormerTables || !FormerSchemaComparer.hasFormerTable(former, source))
              .map(former -> compareRequest(call.openRequest(), former, call, outcome))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      if (match == null || hasAmbiguousColumn(call, outcome, match.source, source)) {
        return null;
      }
    }
    return match == null || List.of().equals(match.reply.results())
        ? match
        : new Match(match.source, match.reply.withoutResults());
  }

  /** Returns whether {@code call} matches {@code definition} only by {@link AmbiguousColumns}. */
  private boolean hasAmbiguousColumn(
      ClientCall call, Outcome outcome, Catalog definition, Catalog source) {
    Catalog masked =
        AmbiguousColumns.maskNames(
            definition,
            source,
            call.catalog,
            FormerSchemaComparer.listStores(call),
            !Fingerprints.hasStrongHash(outcome.fingerprint()));
    return !masked.equals(definition) && compareUnder(masked, call, outcome) == null;
  }

  private @Nullable Match compareUnder(Catalog source, ClientCall call, Outcome outcome) {
    Match match = compareRequest(call.openRequest(), source, call, outcome);
    for (NegativeZeros variants = new NegativeZeros(call); match == null && variants.hasNext(); ) {
      match =
          compareRequest(
              RequestView.open(RequestWire.encode(variants.next())), source, call, outcome);
    }
    return match;
  }

  private @Nullable Match compareRequest(
      RequestView request, Catalog source, ClientCall call, Outcome outcome) {
    CoordinatorRequest bound;
    try {
      bound = binder.bindForComparison(request, source, call);
    } catch (TwofoldException _) {
      return null;
    }
    CoordinatorReply reply = outcome.replyUnderOwnCatalog(bound);
    return reply.status() == Status.ID_CONFLICT ? null : new Match(source, reply);
  }

  private static boolean definesIdsDifferently(
      Catalog other, Catalog source, List<Operation> operations) {
    Map<Long, byte[]> definitions = OutcomeImport.encodeDefinitions(source);
    Map<Long, byte[]> otherDefinitions = OutcomeImport.encodeDefinitions(other);
    return operations.stream()
        .map(operation -> getStoreKey(operation, source))
        .filter(otherDefinitions::containsKey)
        .anyMatch(key -> !Arrays.equals(definitions.get(key), otherDefinitions.get(key)));
  }

  private static long getStoreKey(Operation operation, Catalog catalog) {
    return OutcomeImport.getStoreKey(
        catalog.getStoreId(operation), operation instanceof Operation.RowOperation);
  }
}
