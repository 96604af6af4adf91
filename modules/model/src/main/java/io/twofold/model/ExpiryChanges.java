package io.twofold.model;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The effects of changes on {@link Catalog#expiryPolicies}. Errors are INVALID. */
public final class ExpiryChanges {
  private static final Duration MIN_DOCUMENT_PERIOD = Duration.ofSeconds(1);
  private static final Duration MAX_PERIOD = Duration.ofDays(36_500);

  private ExpiryChanges() {}

  /**
   * Returns the next version, or {@code catalog} if it has the change.
   *
   * @param clock returns the Unix time; a pause and a removal do not call it
   */
  public static Catalog applyChange(
      Catalog catalog, SchemaChange.ExpiryChange change, LongSupplier clock) {
    if (change instanceof SchemaChange.SetExpiry set) {
      return setPolicy(catalog, set, clock);
    }
    if (change instanceof SchemaChange.PauseExpiry) {
      return pausePolicies(catalog);
    }
    List<ExpiryPolicy> policies = new ArrayList<>(catalog.expiryPolicies());
    if (change instanceof SchemaChange.RemoveExpiry remove) {
      catalog.findExpiryPolicy(remove.store().getId(catalog)).ifPresent(policies::remove);
    } else {
      policies.replaceAll(policy -> policy.toResumed(clock.getAsLong()));
    }
    return createNextVersion(catalog, policies);
  }

  /**
   * Makes each table's policy that {@code change} has set or unpaused start {@code delayMs} behind
   * the clocks. Resuming a policy that runs states that the clocks are right.
   */
  public static Catalog delayTablePolicies(
      Catalog before, Catalog after, SchemaChange.ExpiryChange change, long delayMs) {
    List<ExpiryPolicy> policies = new ArrayList<>(after.expiryPolicies());
    policies.replaceAll(
        policy -> {
          ExpiryPolicy old = before.findExpiryPolicy(policy.storeId()).orElse(null);
          boolean isStarted =
              !policy.isPaused()
                  && !policy.equals(old)
                  && (old == null || old.isPaused() || change instanceof SchemaChange.SetExpiry);
          return isStarted && policy.column() != null
              ? policy.toResumed(Math.max(1, policy.changeTimeMs() - delayMs))
              : policy;
        });
    return after.withExpiryPolicies(policies);
  }

  /** Returns the next version, or {@code catalog} if no policy runs. */
  public static Catalog pausePolicies(Catalog catalog) {
    return createNextVersion(
        catalog, catalog.expiryPolicies().stream().map(ExpiryPolicy::toPaused).toList());
  }

  /** Returns the policies after a valid change of definitions. */
  static List<ExpiryPolicy> followChange(Catalog catalog, SchemaChange change) {
    List<ExpiryPolicy> policies = new ArrayList<>(catalog.expiryPolicies());
    if (change instanceof SchemaChange.DropTable drop) {
      catalog.findExpiryPolicy(catalog.getTable(drop.name()).id()).ifPresent(policies::remove);
    } else if (change instanceof SchemaChange.DropCollection drop) {
      catalog.findExpiryPolicy(catalog.getCollection(drop.name()).id()).ifPresent(policies::remove);
    } else if (change instanceof SchemaChange.RenameColumn rename) {
      findColumnPolicy(catalog, rename.table(), rename.column())
          .ifPresent(
              policy ->
                  policies.set(policies.indexOf(policy), policy.withColumn(rename.newName())));
    } else if (change instanceof SchemaChange.DropColumn drop) {
      TableSchema.require(
          findColumnPolicy(catalog, drop.table(), drop.column()).isEmpty(),
          drop.table(),
          "rows expire by column " + drop.column() + "; remove that policy first");
    }
    return policies;
  }

  private static Optional<ExpiryPolicy> findColumnPolicy(
      Catalog catalog, String table, String column) {
    return catalog
        .findExpiryPolicy(catalog.getTable(table).id())
        .filter(policy -> column.equals(policy.column()));
  }

  private static Catalog setPolicy(
      Catalog catalog, SchemaChange.SetExpiry change, LongSupplier clock) {
    int storeId = change.store().getId(catalog);
    validatePolicy(catalog, change);
    long afterMs = change.after().toMillis();
    ExpiryPolicy old = catalog.findExpiryPolicy(storeId).orElse(null);
    if (old != null
        && old.afterMs() == afterMs
        && Objects.equals(old.column(), change.column())
        && old.isPaused() == change.isPaused()) {
      return catalog;
    }
    long timeMs = clock.getAsLong();
    List<ExpiryPolicy> policies = new ArrayList<>(catalog.expiryPolicies());
    policies.remove(old);
    policies.add(
        new ExpiryPolicy(
            storeId,
            change.column(),
            afterMs,
            old == null ? timeMs : old.startTimeMs(),
            timeMs,
            change.isPaused()));
    return createNextVersion(catalog, policies);
  }

  private static void validatePolicy(Catalog catalog, SchemaChange.SetExpiry change) {
    StoreName store = change.store();
    Duration minPeriod = store.isTable() ? Duration.ZERO : MIN_DOCUMENT_PERIOD;
    if (change.after().compareTo(minPeriod) < 0 || change.after().compareTo(MAX_PERIOD) > 0) {
      throw createError(
          store,
          "after must be between " + minPeriod.toSeconds() + "s and " + MAX_PERIOD.toDays() + "d");
    }
    String columnName = change.column();
    if (store.isTable() == (columnName == null)) {
      throw createError(
          store,
          store.isTable()
              ? "expiry needs a column"
              : "documents expire by their last write, not by a column");
    }
    if (columnName != null) {
      ColumnType type = catalog.getTable(store.name()).schema().getColumn(columnName).type();
      if (type != ColumnType.TIMESTAMP && type != ColumnType.DATE) {
        throw createError(
            store,
            "column "
                + columnName
                + " has type "
                + type.getLabel()
                + ", expected timestamp or date");
      }
    }
  }

  private static TwofoldException createError(StoreName store, String problem) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, store + ": " + problem);
  }

  private static Catalog createNextVersion(Catalog catalog, List<ExpiryPolicy> policies) {
    return policies.equals(catalog.expiryPolicies())
        ? catalog
        : catalog.withExpiryPolicies(policies).withVersion(catalog.version() + 1);
  }
}
