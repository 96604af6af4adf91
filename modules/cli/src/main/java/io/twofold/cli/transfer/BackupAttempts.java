package io.twofold.cli.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twofold.backup.BackupWriter;
import io.twofold.backup.Manifest;
import io.twofold.backup.RenewalTimer;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.transfer.ProgressLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Repeats a backup from a new snapshot after a failure that a later snapshot may not have. */
public final class BackupAttempts {
  /** A snapshot lacks a table whose DDL is pending, and would itself delay that DDL. */
  private static final Pattern PENDING_CHANGE =
      Pattern.compile("a change of table \\S+ is pending");

  private static final Pattern ENDED_VIEW = Pattern.compile("its view was closed, or has ended");

  /** The delays between the attempts double from 2 s, and so last about two minutes together. */
  private static final int MAX_ATTEMPT_COUNT = 7;

  /** Each lost view may have cost a whole copy. */
  private static final int MAX_LOST_VIEW_COUNT = 3;

  private BackupAttempts() {}

  /** See {@link BackupWriter#takeBackup}. */
  public static Manifest takeBackup(
      UnaryOperator<byte[]> transport, Path directory, Executor executor, RenewalTimer timer)
      throws IOException {
    ProgressLog progress = new ProgressLog();
    int lostViewCount = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      AtomicBoolean hasCut = new AtomicBoolean();
      try {
        return BackupWriter.takeBackup(
            message -> {
              byte[] answer = transport.apply(message);
              hasCut.set(true);
              return answer;
            },
            directory,
            executor,
            timer,
            (copiedCount, shardCount) ->
                progress.report(() -> "copied " + copiedCount + " of " + shardCount + " shards"));
      } catch (TwofoldException e) {
        boolean isViewLost =
            hasCut.get()
                && (e.getError().code() == ErrorCode.UNAVAILABLE || isSnapshotLost(e, ENDED_VIEW));
        lostViewCount += isViewLost ? 1 : 0;
        if (attemptCount == MAX_ATTEMPT_COUNT
            || lostViewCount > MAX_LOST_VIEW_COUNT
            || !(isViewLost || isSnapshotLost(e, PENDING_CHANGE))) {
          throw e;
        }
        System.err.printf(
            "Starting again in %d s: %s%n", 1 << attemptCount, e.getError().message());
        Uninterruptibles.sleepUninterruptibly(1L << attemptCount, TimeUnit.SECONDS);
      }
    }
  }

  private static boolean isSnapshotLost(TwofoldException failure, Pattern cause) {
    return failure.getError().code() == ErrorCode.SNAPSHOT_LOST
        && cause.matcher(failure.getError().message()).find();
  }
}
