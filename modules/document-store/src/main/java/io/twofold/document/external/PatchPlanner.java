package io.twofold.document.external;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Patch;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.PatchValidator;
import io.twofold.document.store.PatchValidator.Violation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWindow;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes the {@link PatchPlan}s of one leadership, on a worker if they are large. */
final class PatchPlanner {
  /** About how many copies of its input a {@link PatchPlan} makes. */
  private static final int PLAN_COPY_COUNT = 6;

  enum PlanPurpose {
    COMMIT,
    VOTE,
    GROUP_VOTE
  }

  private final ExternalDocumentStore store;
  private final DocumentDatabase database;
  private final DatabaseSession session;
  private final BodyWorker worker;
  private final DryRunQueue dryRuns;
  private final ByteWindow.Share planWindow;

  PatchPlanner(ExternalDocumentStore store, BodyWorker worker, BodyWindows windows) {
    this.store = store;
    this.database = store.database;
    this.session = store.session;
    this.worker = worker;
    this.dryRuns = new DryRunQueue(store.loop, database, session);
    this.planWindow = windows.largeRewrites().openShare(store.loop, Long.MAX_VALUE);
    store.log.onClose(planWindow::close);
  }

  void findViolation(
      ByteKey key,
      long version,
      Patch patch,
      PlanPurpose purpose,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback) {
    planPatch(
        key,
        version,
        patch,
        purpose,
        false,
        isNeeded,
        (_, plan) -> {
          int lastIndex = patch.editCount() - 1;
          int collectionId = DocumentKeys.getCollectionId(key);
          if (plan instanceof PatchPlan.Invalid(var cause, int validCount)) {
            callback.accept(new Violation(cause, Math.min(validCount, lastIndex)));
          } else if (plan instanceof PatchPlan.Ready ready
              && database.needsDryRun(collectionId, ready.patch())) {
            dryRuns.submitBody(
                key,
                ready.patch(),
                isNeeded,
                cause -> callback.accept(cause == null ? null : new Violation(cause, lastIndex)));
          } else {
            callback.accept(null);
          }
        },
        () -> callback.accept(null));
  }

  private void readVersion(
      ByteKey key,
      long version,
      boolean needsBody,
      Consumer<RecordState> onFound,
      Runnable onConflict) {
    if (version == PatchValidator.ABSENT_VERSION && !store.isDropped(key)) {
      onFound.accept(RecordState.of(StoredDocument.MISSING));
      return;
    }
    session.read(
        key,
        needsBody,
        state -> {
          if (store.describe(key, state).version() == version && !store.isDropped(key)) {
            onFound.accept(state);
          } else {
            onConflict.run();
          }
        });
  }

  /** Passes a plan that does not need the body to {@code onPlanned}. */
  void planPatch(
      ByteKey key,
      long version,
      Patch patch,
      PlanPurpose purpose,
      boolean usesBody,
      BooleanSupplier isNeeded,
      BiConsumer<RecordState, PatchPlan> onPlanned,
      Runnable onConflict) {
    Consumer<RecordState> onFound =
        state -> {
          List<Edit> unflushed =
              version == PatchValidator.ABSENT_VERSION ? List.of() : store.listEdits(key, state);
          StoredDocument document = usesBody ? state.document() : null;
          runOnWorker(
              Edit.estimateSize(unflushed) + patch.size(),
              usesBody ? state.outline().size() : 0,
              isNeeded,
              () -> {
                boolean isVote = purpose != PlanPurpose.COMMIT;
                IntermediateBodyCheck check =
                    purpose == PlanPurpose.GROUP_VOTE ? new IntermediateBodyCheck(database) : null;
                PatchPlan plan =
                    PatchPlan.compute(
                        database,
                        state,
                        document,
                        unflushed,
                        patch.decodeEdits(),
                        isVote,
                        check != null ? check::tryApply : Draft::tryApply);
                int collectionId = DocumentKeys.getCollectionId(key);
                plan = isVote ? plan.checkIndexes(database, collectionId) : plan;
                return check != null ? check.checkPlan(plan, collectionId) : plan;
              },
              plan -> {
                if (plan instanceof PatchPlan.NeedsBody) {
                  planPatch(key, version, patch, purpose, true, isNeeded, onPlanned, onConflict);
                } else {
                  onPlanned.accept(state, plan);
                }
              });
        };
    readVersion(key, version, usesBody, onFound, onConflict);
  }

  /**
   * Is {@link BodyWorker#run} for a task that applies edits to a body from the database. A large
   * one waits for the node's window, and is dropped unless {@code isNeeded} at its turn (R31).
   */
  void runOnWorker(
      long editBytes,
      int bodyBytes,
      BooleanSupplier isNeeded,
      Supplier<PatchPlan> task,
      Consumer<PatchPlan> callback) {
    long inputBytes = editBytes + bodyBytes;
    if (worker.isInline(inputBytes)) {
      callback.accept(runTask(task));
      return;
    }
    Runnable releaser =
        () -> {
          session.releaseBody(bodyBytes);
          planWindow.releaseBytes(PLAN_COPY_COUNT * inputBytes);
        };
    session.retainBody(bodyBytes);
    planWindow.reserveBytes(
        PLAN_COPY_COUNT * inputBytes,
        () -> {
          if (!isNeeded.getAsBoolean()) {
            releaser.run();
            return;
          }
          worker.run(
              inputBytes,
              () -> runTask(task),
              result -> {
                releaser.run();
                callback.accept(result);
              });
        });
  }

  /** An unexpected failure rejects a vote, and holds back the collection of a commit (R27). */
  private PatchPlan runTask(Supplier<PatchPlan> task) {
    try {
      return task.get();
    } catch (RuntimeException e) {
      store.loop.reportDefect(e);
      return new PatchPlan.Invalid(EditException.ofDefect(e), Integer.MAX_VALUE);
    }
  }
}
