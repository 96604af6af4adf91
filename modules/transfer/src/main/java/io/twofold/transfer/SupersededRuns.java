package io.twofold.transfer;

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
 * The runs whose {@link StoreImport} a later run has replaced. A run and its options are each an
 * aborted id without a time, so they never expire and the catalog does not grow.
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
    RunDigest digest = RunDigest.parseText(state.runDigest());
    addOptions(digest, target);
    abortId(formatId(digest, target, progress));
  }

  /** Records that a run has had the options of {@code digest}, for {@link #hasRunWithOptions}. */
  void addOptions(RunDigest digest, ImportTarget target) {
    abortId(formatId(digest.options(), target));
  }

  /** Returns whether the run of {@code state} or an earlier one had {@code optionsDigest}. */
  boolean hasRunWithOptions(String optionsDigest, ImportTarget target, StoreImport state) {
    return RunDigest.parseText(state.runDigest()).options().equals(optionsDigest)
        || isAborted(formatId(optionsDigest, target));
  }

  private boolean isAborted(String id) {
    return client.await(lookup.getStatus(id)) == Status.ABORTED;
  }

  private void abortId(String id) {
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
        if (isAborted(formatId(digest, target, progress))) {
          return progress;
        }
      }
    }
    return Progress.NEW;
  }

  private static String formatId(RunDigest digest, ImportTarget target, Progress progress) {
    return formatId(digest.withLegacy(false).formatText() + progress, target);
  }

  /** The id has the form of a batch id, which exports omit. No run has version 0. */
  private static String formatId(String content, ImportTarget target) {
    byte[] hash = Hashing.xxh3_128().hashCharsTo128Bits(content).toByteArray();
    return StoreImport.BATCH_ID_PREFIX
        + "0/"
        + HexFormat.of().formatHex(hash)
        + "/"
        + target.getId()
        + "#0";
  }
}
