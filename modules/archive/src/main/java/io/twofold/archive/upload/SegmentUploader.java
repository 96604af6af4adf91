package io.twofold.archive.upload;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.PolledJob;
import io.twofold.archive.format.ChainEnd;
import io.twofold.archive.format.LogSegment;
import io.twofold.archive.format.ShardArchive;
import io.twofold.model.TwofoldException;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RaftFormats;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogEntry;
import io.twofold.replication.LocalReplica;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Uploads the committed entries of one replica's log, one segment at a time. */
final class SegmentUploader {
  static final InternalLimit MAX_SEGMENT_BYTES =
      new InternalLimit("archive_segment_bytes", 8 << 20, 4 << 10);

  /** After this long without an upload, the archive has stopped or uses another replica. */
  private static final int PIN_TIMEOUT_MS = 10_000;

  private final NodeUploader node;
  private final LocalReplica replica;
  private final GroupLog log;

  /**
   * The reservations for {@link #memoryUrl}. An upload that hangs at a former location loses its
   * own.
   */
  private ByteWindow.Share memory;

  private String memoryUrl = "";
  private boolean isStopped;

  /** The end that this replica has last stored or confirmed, and so need not read again. */
  private @Nullable ChainEnd confirmedEnd;

  private final PolledJob<Message> job;
  private Cancellable unpinTimer = () -> {};

  SegmentUploader(NodeUploader node, LocalReplica replica) {
    this.node = node;
    this.replica = replica;
    this.log = replica.getLog();
    this.memory = node.segmentWindow.openShare(replica.getLoop(), Long.MAX_VALUE);
    this.job = new PolledJob<>(replica.getLoop());
    replica.onStop(
        () -> {
          isStopped = true;
          memory.close();
        });
    replica.onStop(() -> unpinTimer.cancel());
  }

  /** The key omits {@code maxIndex}, so that a slow upload still counts after the next cut. */
  CompletableFuture<Optional<Message>> pollUpload(UploadRequest.ForSegment request) {
    String url = request.target().url();
    if (!url.equals(memoryUrl) && !isStopped) {
      memoryUrl = url;
      memory.close();
      memory = node.segmentWindow.openShare(replica.getLoop(), Long.MAX_VALUE);
    }
    return job.pollResult(
        url, List.of(request.target(), request.end()), () -> startUpload(request));
  }

  private CompletableFuture<Message> startUpload(UploadRequest.ForSegment request) {
    ChainEnd end = request.end();
    long maxIndex = Math.min(request.maxIndex(), replica.getAppliedIndex());
    if (maxIndex < Math.min(request.maxIndex(), end.getIndex() + 1)) {
      return CompletableFuture.failedFuture(TwofoldException.unavailable("its replica is behind"));
    }
    if (end.getIndex() < log.getBaseIndex()) {
      return CompletableFuture.completedFuture(
          new SegmentResult(SegmentResult.Kind.DISCARDED, end));
    }
    if (log.getTerm(end.getIndex()) != end.position().term()) {
      return CompletableFuture.completedFuture(new SegmentResult(SegmentResult.Kind.DIVERGED, end));
    }
    // The chain's last entry is read again for its checksum, if the log still has it.
    long firstIndex =
        Math.max(end.getIndex() + (end.equals(confirmedEnd) ? 1 : 0), log.getBaseIndex() + 1);
    if (firstIndex > maxIndex) {
      return CompletableFuture.completedFuture(
          new SegmentResult(SegmentResult.Kind.CONTINUED, end));
    }
    int byteCount = measureEntries(firstIndex, end.getIndex() + 1, maxIndex);
    CompletableFuture<List<LogEntry>> entries = new CompletableFuture<>();
    ByteWindow.Share share = memory;
    share.reserveBytes(byteCount, () -> log.read(firstIndex, byteCount, entries::complete));
    return entries
        .thenCompose(
            read ->
                BlockingTask.submit(
                    node.segmentWorkers.getWorker(request.target().url()),
                    replica.getLoop(),
                    () -> putSegment(request, read, maxIndex)))
        .whenComplete(
            (result, _) -> {
              share.releaseBytes(byteCount);
              if (result != null) {
                confirmedEnd = result.kind() == SegmentResult.Kind.CONTINUED ? result.end() : null;
                pinUnarchivedEntries(result.end().getIndex());
              }
            })
        .thenApply(result -> result);
  }

  /**
   * The log bypasses the page cache. Reading a point's entries back would load every replica's
   * recent entries at once, and the log's syncs would wait for the disk.
   */
  private void pinUnarchivedEntries(long endIndex) {
    log.pinCache(endIndex);
    unpinTimer.cancel();
    unpinTimer = replica.getLoop().schedule(PIN_TIMEOUT_MS, () -> log.pinCache(Long.MAX_VALUE));
  }

  /** Returns the size of a read that reaches {@code minIndex}, unless {@code maxIndex} is lower. */
  private int measureEntries(long firstIndex, long minIndex, long maxIndex) {
    int byteCount = 0;
    for (long index = firstIndex;
        index <= maxIndex && (index <= minIndex || byteCount < node.maxSegmentBytes);
        index++) {
      byteCount += Math.max(1, log.getSize(index));
    }
    return byteCount;
  }

  private SegmentResult putSegment(
      UploadRequest.ForSegment request, List<LogEntry> read, long maxIndex) throws IOException {
    if (read.isEmpty()) {
      throw new IOException("its log was compacted during the read");
    }
    ChainEnd end = request.end();
    if (read.getFirst().index() == end.getIndex()
        && end.checksum() != ChainEnd.NO_CHECKSUM
        && end.checksum() != computeChecksum(read.getFirst())) {
      return new SegmentResult(SegmentResult.Kind.DIVERGED, end);
    }
    List<LogEntry> entries =
        read.stream()
            .filter(entry -> entry.index() > end.getIndex() && entry.index() <= maxIndex)
            .toList();
    if (entries.isEmpty()) {
      return new SegmentResult(SegmentResult.Kind.CONTINUED, end);
    }
    LogSegment segment =
        new LogSegment(
            end.position(),
            end.digest(),
            entries.stream()
                .map(entry -> new LogSegment.Entry(entry.term(), RaftFormats.getCommand(entry)))
                .toList());
    ShardArchive archive = node.connection.getArchive(request.target()).getShard(request.shard());
    OptionalInt byteCount = archive.putSegment(end.chainId(), segment);
    if (byteCount.isEmpty()) {
      return new SegmentResult(SegmentResult.Kind.DIVERGED, end);
    }
    node.segmentByteCounter.increment(byteCount.getAsInt());
    LogEntry last = entries.getLast();
    return new SegmentResult(
        SegmentResult.Kind.CONTINUED,
        new ChainEnd(
            end.chainId(),
            new LogPosition(last.term(), last.index()),
            computeChecksum(last),
            segment.computeDigest(last.index())));
  }

  private static int computeChecksum(LogEntry entry) {
    return Checksums.computeCrc(entry.payload(), 0, entry.payload().length);
  }
}
