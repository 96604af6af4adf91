package io.twofold.node;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.rowstore.external.ExternalRows;
import io.twofold.runtime.Feature;
import io.twofold.topology.Administration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Attaches several tables under one request's token: each group that foreign keys link as one
 * change (R173), and each other table as a change of its own. Thread-safe.
 */
record BulkAttacher(SchemaChanger changer, @Nullable ChangeToken token) {
  private static final int MAX_LISTED_REFUSAL_COUNT = 10;

  /** The attachment of {@code names}, which is all or nothing. */
  private record Step(List<String> names, Supplier<CompletableFuture<?>> action) {}

  /** Starts with the managed tables, since their transactions may be waiting. */
  CompletableFuture<Catalog> attachAllTables(boolean isManagedOnly) {
    return changer
        .fetchCatalog()
        .thenCompose(
            catalog -> {
              ExternalRows rows = changer.externalStores().requireRows("attach tables");
              return (isManagedOnly
                      ? CompletableFuture.completedFuture(List.<String>of())
                      : rows.listAttachableNames())
                  .thenApply(
                      names ->
                          Stream.concat(catalog.tables().keySet().stream(), names.stream())
                              .distinct()
                              .map(this::createTableStep)
                              .toList());
            })
        .thenCompose(this::runSteps);
  }

  /** {@code names} is empty for all tables. */
  CompletableFuture<Catalog> alterAndAttachTables(List<String> names) {
    return changer
        .topology()
        .fetchMetadata()
        .thenCompose(
            metadata -> {
              FeatureGate.requireEnabled(Feature.COLUMN_TYPES, metadata.state().clusterVersion());
              Catalog catalog = metadata.catalog();
              Stream<Step> managed =
                  catalog.tables().keySet().stream()
                      .filter(name -> names.isEmpty() || names.contains(name))
                      .map(this::createTableStep);
              return planAttachment(catalog, names)
                  .thenApply(
                      plan ->
                          Stream.concat(managed, plan.groups().stream().map(this::createGroupStep))
                              .toList());
            })
        .thenCompose(this::runSteps);
  }

  /** Omits the tables of {@code catalog}. */
  CompletableFuture<AttachmentPlan> planAttachment(Catalog catalog, List<String> names) {
    ExternalRows rows = changer.externalStores().requireRows("attach tables");
    return (names.isEmpty() ? rows.listAttachableNames() : CompletableFuture.completedFuture(names))
        .thenCompose(
            listed ->
                rows.planAttachment(
                    listed.stream()
                        .distinct()
                        .filter(name -> !catalog.tables().containsKey(name))
                        .toList()));
  }

  private Step createTableStep(String name) {
    return new Step(List.of(name), () -> attachTable(name));
  }

  private Step createGroupStep(AttachmentPlan.Group group) {
    if (!group.refusals().isEmpty()) {
      TwofoldException refusal =
          TwofoldException.invalid(ErrorCode.MALFORMED, String.join("; ", group.refusals()));
      return new Step(group.tables(), () -> CompletableFuture.failedFuture(refusal));
    }
    return group.statements().isEmpty() && group.tables().size() == 1
        ? createTableStep(group.tables().getFirst())
        : new Step(group.tables(), () -> attachGroup(group.tables()));
  }

  private CompletableFuture<?> attachTable(String name) {
    return changer.apply(
        new SchemaChange.AttachTable(name), token, /* revalidatesConstraints= */ false);
  }

  /**
   * The first table's request records the group. Each other one must not be stale before, and
   * afterwards fences the earlier tokens for its table (R34).
   */
  private CompletableFuture<?> attachGroup(List<String> names) {
    List<Administration.Change> requests =
        names.stream()
            .map(name -> changer.receiveChange(new SchemaChange.AttachTable(name), token))
            .toList();
    CompletableFuture<?> sequence =
        changer
            .checkApplicable(requests)
            .thenCompose(
                isApplicable ->
                    isApplicable
                        ? new Attacher(changer, requests.getFirst(), Role.ROW, names.getFirst())
                            .attachGroup(names)
                        : changer.fetchCatalog());
    for (String name : names.subList(1, names.size())) {
      sequence = sequence.thenCompose(_ -> attachTable(name));
    }
    return sequence;
  }

  private CompletableFuture<Catalog> runSteps(List<Step> steps) {
    Map<Step, String> refusals = new LinkedHashMap<>();
    CompletableFuture<?> sequence = CompletableFuture.allOf();
    for (Step step : steps) {
      sequence = sequence.thenCompose(_ -> runStep(step, refusals));
    }
    return sequence.thenCompose(
        _ -> refusals.isEmpty() ? changer.fetchCatalog() : reportRefusals(steps, refusals));
  }

  /** Fails with INVALID once the attachment of the other steps' tables is complete. */
  private CompletableFuture<Catalog> reportRefusals(List<Step> steps, Map<Step, String> refusals) {
    Set<StoreName> attached =
        steps.stream()
            .filter(step -> !refusals.containsKey(step))
            .flatMap(step -> step.names().stream().map(StoreName::ofTable))
            .collect(Collectors.toSet());
    CompletableFuture<List<String>> violations =
        attached.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : RecordedChanges.finishChange(attached, this::finishAttachments);
    return violations.thenApply(
        messages -> {
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "%d of %d tables are attached; %s"
                  .formatted(
                      attached.size(),
                      countTables(steps),
                      Stream.concat(
                              messages.stream(),
                              refusals.values().stream().limit(MAX_LISTED_REFUSAL_COUNT))
                          .collect(Collectors.joining("; "))));
        });
  }

  /** Awaits the standbys, and returns the first violation of a constraint of {@code tables}. */
  private CompletableFuture<List<String>> finishAttachments(Set<StoreName> tables) {
    return changer
        .externalStores()
        .requireRows("attach tables")
        .waitForStandbys()
        .thenCompose(_ -> changer.fetchCatalog())
        .thenCompose(
            catalog -> PendingIndexes.revalidateConstraints(changer, catalog, tables::contains))
        .thenApply(_ -> List.<String>of())
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TwofoldException cause
                        && BoundsCheck.isViolation(failure)
                    ? CompletableFuture.completedFuture(List.of(cause.getError().message()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<Boolean> runStep(Step step, Map<Step, String> refusals) {
    return step.action()
        .get()
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure -> {
              if (failure.getCause() instanceof TwofoldException cause
                  && cause.getStatus() == Status.INVALID) {
                refusals.put(
                    step,
                    "%.200s: %.600s"
                        .formatted(String.join(", ", step.names()), cause.getError().message()));
                return CompletableFuture.completedFuture(false);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private static int countTables(Collection<Step> steps) {
    return steps.stream().mapToInt(step -> step.names().size()).sum();
  }
}
