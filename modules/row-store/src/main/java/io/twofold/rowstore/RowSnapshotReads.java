package io.twofold.rowstore;

import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ShardView;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs row commands on a snapshot. */
public final class RowSnapshotReads {
  private RowSnapshotReads() {}

  /** Decodes a command that only reads. {@code layouts} gives the table of a key. */
  public static SnapshotRead decode(byte[] command, Function<byte[], TableLayout> layouts) {
    return switch (RowCommand.decode(new ByteReader(command))) {
      case RowCommand.Get get ->
          SnapshotRead.ofKey(
              get.key(),
              row ->
                  row == null
                      ? CommandResults.EMPTY
                      : new RowResult(get.columnCount(), row).toBytes());
      case RowCommand.Check check ->
          SnapshotRead.ofKey(check.key(), row -> checkRow(layouts.apply(check.key()), check, row));
      case RowCommand.Scan scan ->
          new SnapshotRead(
              // One more row tells whether the page is the last.
              new ShardView.Query(
                  scan.fromKey(),
                  scan.toKey(),
                  scan.reverse(),
                  scan.maxRowCount() + 1,
                  scan.maxBytes()),
              (rows, resumeKey) ->
                  new RowResult(scan.columnCount(), new ScanPage(rows, resumeKey).toBytes())
                      .toBytes());
      case RowCommand.Write _, RowCommand.Add _, RowCommand.Delete _ ->
          throw new IllegalArgumentException("a snapshot is read-only");
    };
  }

  private static byte[] checkRow(
      TableLayout layout, RowCommand.Check check, byte @Nullable [] row) {
    try {
      RowEvaluator.evaluateCheck(layout, check, row);
      return CommandResults.EMPTY;
    } catch (Rejection rejection) {
      throw new TwofoldException(Status.ABORTED, rejection.toError(TransactionError.NO_OPERATION));
    }
  }
}
