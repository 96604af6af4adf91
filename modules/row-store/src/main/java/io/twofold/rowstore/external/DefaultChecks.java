package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.model.TransactionError;
import io.twofold.rowstore.StoreRestrictions.DefaultCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs one shard's checks of defaults, one at a time (R330). The requests that arrive during a
 * check share the next. Admission bounds their number, and a call of the database has a timeout.
 */
final class DefaultChecks {
  private static final class Check implements DefaultCheck {
    final Set<Integer> tableIds = new TreeSet<>();
    final Map<Integer, TransactionError> errorsByTableId = new HashMap<>();
    final List<Runnable> waiters = new ArrayList<>();
    boolean isFinished;

    @Override
    public boolean includesTable(int tableId) {
      return tableIds.contains(tableId);
    }

    @Override
    public boolean isFinished() {
      return isFinished;
    }

    @Override
    public @Nullable TransactionError findError(int tableId) {
      return errorsByTableId.get(tableId);
    }
  }

  private final DatabaseLink link;
  private Check nextCheck = new Check();
  private boolean isRunning;

  DefaultChecks(DatabaseLink link) {
    this.link = link;
  }

  DefaultCheck joinCheck(int tableId, Runnable onFinished) {
    Check check = nextCheck;
    check.tableIds.add(tableId);
    check.waiters.add(onFinished);
    startNextCheck();
    return check;
  }

  private void startNextCheck() {
    if (isRunning || nextCheck.waiters.isEmpty()) {
      return;
    }
    isRunning = true;
    Check check = nextCheck;
    nextCheck = new Check();
    RowDatabase.Caller caller = link.createCaller();
    List<Catalog.Table> tables =
        caller.catalog().tables().values().stream()
            .filter(table -> check.includesTable(table.id()))
            .toList();
    link.submit(
        link.workers().readers(),
        () -> link.getDatabase().findChangedDefaults(caller, tables),
        changedNames -> {
          changedNames.forEach(
              (id, name) -> check.errorsByTableId.put(id, createChangeError(name)));
          finishCheck(check);
        },
        failure -> {
          TransactionError error = link.createError(String.valueOf(failure.getMessage()));
          check.tableIds.forEach(id -> check.errorsByTableId.put(id, error));
          finishCheck(check);
        });
  }

  private TransactionError createChangeError(String columnName) {
    return link.createError(
        "the default of column %s has changed in PostgreSQL, and the catalog has not followed yet"
            .formatted(columnName));
  }

  private void finishCheck(Check check) {
    check.isFinished = true;
    isRunning = false;
    check.waiters.forEach(link.loop()::execute);
    check.waiters.clear();
    startNextCheck();
  }
}
