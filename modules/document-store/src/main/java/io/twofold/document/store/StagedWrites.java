package io.twofold.document.store;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Limits;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Replicates large bodies and attachments ahead of the small write that makes them current. A shard
 * has one piece in flight, so no Raft entry, message or sync makes other writes wait for long.
 */
final class StagedWrites {
  /** A value of up to this many pieces is written whole. */
  private static final int MAX_UNSTAGED_PIECES = 4;

  private static final byte[] NOT_STAGED = {};

  private final ReplicatedStore records;
  private final BodyRecords bodies;
  private final Attachments attachments;
  private final WritePacer pacer;
  private final int pieceBytes;

  /** The first is in progress. */
  private final ArrayDeque<Write> writes = new ArrayDeque<>();

  StagedWrites(
      ReplicatedStore records,
      BodyRecords bodies,
      Attachments attachments,
      WritePacer pacer,
      long pieceBytes) {
    this.records = records;
    this.bodies = bodies;
    this.attachments = attachments;
    this.pacer = pacer;
    this.pieceBytes = Math.clamp(pieceBytes, 1, Limits.MAX_DOCUMENT_BYTES);
  }

  int getMaxUnstagedBytes() {
    return MAX_UNSTAGED_PIECES * pieceBytes;
  }

  boolean isLarge(byte @Nullable [] value) {
    return value != null && value.length > getMaxUnstagedBytes();
  }

  /**
   * Stages those of a body record and an attachment that are large.
   *
   * @param onStaged runs later, and must lead to {@link Write#finish}. All pieces are then written,
   *     unless the document's version has changed.
   */
  Write add(
      ByteKey key,
      Head head,
      long version,
      byte @Nullable [] body,
      byte[] attachment,
      Runnable onStaged) {
    Write write =
        new Write(
            key,
            new Head().copyFrom(head),
            version,
            isLarge(body) ? requireNonNull(body) : NOT_STAGED,
            isLarge(attachment) ? attachment : NOT_STAGED,
            onStaged);
    writes.add(write);
    if (writes.size() == 1) {
      write.start();
    }
    return write;
  }

  void onVersionChanged(ByteKey key) {
    if (!writes.isEmpty()) {
      writes.forEach(write -> write.isOutdated |= write.key.equals(key));
    }
  }

  /** The large values of one compare-and-set. */
  final class Write {
    private static final int MAX_PIECE_COUNT = 128;

    final LongList attachmentPieces = new LongArrayList();

    private final ByteKey key;
    private final Head head;
    private final long version;
    private final byte[] body;
    private final byte[] attachment;
    private final Runnable onStaged;
    private int bodyOffset;
    private int attachmentOffset;
    private boolean isOutdated;

    private Write(
        ByteKey key, Head head, long version, byte[] body, byte[] attachment, Runnable onStaged) {
      this.key = key;
      this.head = head;
      this.version = version;
      this.body = body;
      this.attachment = attachment;
      this.onStaged = onStaged;
    }

    /** Removes the pieces, or what they have replaced, and lets the next write start. */
    void finish(Head currentHead, boolean isApplied) {
      Invariants.check(
          !isApplied || (bodyOffset >= body.length - 1 && attachmentOffset == attachment.length),
          "only a fully staged write applies");
      if (isApplied && body.length > 0) {
        // The last byte makes the body current for scans, so it is atomic with the head.
        bodies.stagePiece(key, head, body, bodyOffset, body.length);
      }
      if (bodyOffset > 0) {
        bodies.endStaging(key, currentHead);
      }
      if (!isApplied) {
        attachments.removePieces(attachmentPieces);
      }
      writes.removeFirst();
      if (!writes.isEmpty()) {
        writes.getFirst().start();
      }
    }

    private void start() {
      EventLoop loop = records.loop();
      loop.schedule(
          pacer.reserveDelayMs(loop.nowMs(), (long) body.length + attachment.length),
          this::stageNextPiece);
    }

    private void stageNextPiece() {
      if (!isOutdated && bodyOffset < body.length - 1) {
        int start = bodyOffset;
        bodyOffset = findPieceEnd(body.length - 1, start);
        bodies.stagePiece(key, head, body, start, bodyOffset);
      } else if (!isOutdated && attachmentOffset < attachment.length) {
        int start = attachmentOffset;
        attachmentOffset = findPieceEnd(attachment.length, start);
        attachmentPieces.add(
            attachments.stagePiece(key, version, attachment, start, attachmentOffset));
      } else {
        onStaged.run();
        return;
      }
      records.whenDurable(this::stageNextPiece);
    }

    private int findPieceEnd(int length, int start) {
      return Math.min(length, start + Math.max(pieceBytes, length / MAX_PIECE_COUNT));
    }
  }
}
