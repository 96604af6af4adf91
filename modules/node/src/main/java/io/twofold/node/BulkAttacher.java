package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.ExternalStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Attaches several tables, each as a change of its own under the request's token. Thread-safe. */
record BulkAttacher(SchemaChanger changer, @Nullable ChangeToken token) {
  private static final int MAX_LISTED_REFUSAL_COUNT = 10;

  CompletableFuture<Catalog> attachAllTables(boolean isManagedOnly) {
    return changer
        .fetchCatalog()
        .thenCompose(catalog -> listNames(catalog, isManagedOnly))
        .thenCompose(this::attachTables);
  }

  /** Lists the managed tables first, since their transactions may be waiting. */
  private CompletableFuture<List<String>> listNames(Catalog catalog, boolean isManagedOnly) {
    ExternalStore store = changer.externalStores().requireStore(Role.ROW, "attach tables");
    return (isManagedOnly
            ? CompletableFuture.completedFuture(List.<String>of())
            : store.listAttachableNames())
        .thenApply(
            names ->
                Stream.concat(catalog.tables().keySet().stream(), names.stream())
                    .distinct()
                    .toList());
  }

  private CompletableFuture<Catalog> attachTables(List<String> names) {
    List<String> refusals = new ArrayList<>();
    CompletableFuture<?> sequence = CompletableFuture.allOf();
    for (String name : names) {
      sequence = sequence.thenCompose(_ -> attachTable(name, refusals));
    }
    return sequence.thenCompose(
        _ -> {
          if (!refusals.isEmpty()) {
            throw TwofoldException.invalid(
                ErrorCode.MALFORMED,
                "%d of %d tables are attached; %s"
                    .formatted(
                        names.size() - refusals.size(),
                        names.size(),
                        refusals.stream()
                            .limit(MAX_LISTED_REFUSAL_COUNT)
                            .collect(Collectors.joining("; "))));
          }
          return changer.fetchCatalog();
        });
  }

  private CompletableFuture<?> attachTable(String name, List<String> refusals) {
    return changer
        .apply(new SchemaChange.AttachTable(name), token)
        .exceptionallyCompose(
            failure -> {
              if (failure.getCause() instanceof TwofoldException cause
                  && cause.getStatus() == Status.INVALID) {
                refusals.add("%s: %.400s".formatted(name, cause.getError().message()));
                return changer.fetchCatalog();
              }
              return CompletableFuture.failedFuture(failure);
            });
  }
}
