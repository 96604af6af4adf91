package io.twofold.cli.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * The runs whose {@link StoreImport} a later run has replaced. Each is an aborted id without a
 * time, so it never expires and the catalog does not grow.
 */
record SupersededRuns(TwofoldClient client, OutcomeLookup lookup) {
  /** How far a run has come in one store. */
  enum Progress {
    NEW,
    WRITING,
    FINISHED,
    /** Another run took the store over before this one had finished. */
    ABANDONED
  }

  /** Records the run of {@code state}, which the caller is about to replace. */
  void addRun(StoreImport state, ImportTarget target) {
    Progress progress = state.isWriting() ? Progress.ABANDONED : Progress.FINISHED;
    String id = formatId(RunDigest.parseText(state.runDigest()), target, progress);
    Reply reply = client.await(client.submit(new Request.Resolve(id)));
    if (reply.status() != Status.ABORTED) {
      throw new TwofoldException(reply.status(), Objects.requireNonNull(reply.error()));
    }
  }

  /** A run with outcomes continues the run of its data alone, and finishes it. */
  Progress getProgress(RunDigest run, ImportTarget target, StoreImport state) {
    RunDigest latest = RunDigest.parseText(state.runDigest());
    if (!state.isWriting() && run.isSameRun(latest.withoutOutcomes())) {
      return Progress.FINISHED;
    }
    for (RunDigest digest : List.of(run, run.withoutOutcomes())) {
      if (digest.isSameRun(latest)) {
        return state.isWriting() ? Progress.WRITING : Progress.FINISHED;
      }
      for (Progress progress : List.of(Progress.FINISHED, Progress.ABANDONED)) {
        if (client.await(lookup.getStatus(formatId(digest, target, progress))) == Status.ABORTED) {
          return progress;
        }
      }
    }
    return Progress.NEW;
  }

  /** The id has the form of a batch id, which exports omit. No run has version 0. */
  private static String formatId(RunDigest digest, ImportTarget target, Progress progress) {
    byte[] hash =
        Hashing.xxh3_128()
            .hashCharsTo128Bits(digest.withLegacy(false).formatText() + progress)
            .toByteArray();
    return StoreImport.BATCH_ID_PREFIX
        + "0/"
        + HexFormat.of().formatHex(hash)
        + "/"
        + target.getId()
        + "#0";
  }
}
