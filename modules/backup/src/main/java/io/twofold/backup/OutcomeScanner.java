package io.twofold.backup;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.model.Role;
import io.twofold.snapshot.cut.ViewAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Reads the outcomes of a running cluster from a snapshot. */
public final class OutcomeScanner {
  private OutcomeScanner() {}

  /** {@code transport} and {@code timer} are those of {@link BackupWriter#takeBackup}. */
  public static void scanOutcomes(
      UnaryOperator<byte[]> transport, RenewalTimer timer, Backup.OutcomeHandler handler)
      throws IOException {
    EntryHandler entryHandler =
        entry -> handler.accept(CoordinatorKeys.decodeId(entry.key()), entry.value());
    try (CutReader reader = new CutReader(transport, timer)) {
      List<ViewAddress> coordinatorViews = new ArrayList<>();
      for (ViewAddress view : reader.getCut().views()) {
        if (view.shard().role() == Role.COORDINATOR) {
          coordinatorViews.add(view);
        } else {
          reader.closeView(view);
        }
      }
      for (ViewAddress view : coordinatorViews) {
        reader.readKeyspace(view, CoordinatorKeys.TIMED_OUTCOME, entryHandler);
        reader.readKeyspace(view, CoordinatorKeys.PERMANENT_OUTCOME, entryHandler);
      }
    }
  }
}
