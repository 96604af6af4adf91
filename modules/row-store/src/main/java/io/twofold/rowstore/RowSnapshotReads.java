package io.twofold.rowstore;

import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.SnapshotRead;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs row commands on a snapshot. */
public final class RowSnapshotReads {
  private RowSnapshotReads() {}

  /** Decodes a command that only reads. {@code layouts} gives the table of a key. */
  public static SnapshotRead decode(byte[] command, Function<byte[], TableLayout> layouts) {
    RowCommand view = new RowCommand().wrap(command);
    byte[] key = view.getKey().toByteArray();
    return switch (view.getType()) {
      case GET -> SnapshotRead.ofKey(key, row -> view.encodeResult(row, 0));
      case CHECK -> SnapshotRead.ofKey(key, row -> checkRow(layouts.apply(key), view, row));
      case SCAN, REVERSE_SCAN -> createScan(layouts.apply(key), view.decodeScan());
      case WRITE,
          ADD,
          DELETE,
          EXPRESSION_UPDATE,
          BOUNDED_ADD,
          LIST_PROBES,
          PROBE_VALUE,
          PROBE_PARENT,
          ORDERING_LOCK ->
          throw new IllegalArgumentException("a snapshot is read-only");
    };
  }

  private static SnapshotRead createScan(TableLayout layout, RowCommand.Scan scan) {
    return scan.isIndexScan()
        ? new SnapshotLookup(layout, scan).readState()
        : new SnapshotRead(
            scan.toQuery(),
            (rows, resumeKey) -> scan.encodeResult(scan.createPage(layout, rows, resumeKey)));
  }

  private static byte[] checkRow(TableLayout layout, RowCommand check, byte @Nullable [] row) {
    try {
      new RowEvaluator().evaluateCheck(layout, check, row);
      return CommandResults.EMPTY;
    } catch (Rejection rejection) {
      throw new TwofoldException(Status.ABORTED, rejection.toError(TransactionError.NO_OPERATION));
    }
  }
}
