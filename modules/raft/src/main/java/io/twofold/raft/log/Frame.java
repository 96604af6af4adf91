package io.twofold.raft.log;

import io.twofold.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The encoding of one frame. It references the payloads of large entries instead of copying them.
 */
final class Frame {
  private static final int MAX_RETAINED_BYTES = 16 << 20;

  /** A payload that belongs at {@code offset} of {@link #buffer}. */
  private record SharedPayload(int offset, byte[] bytes) {}

  private final ByteWriter buffer = new ByteWriter();
  private final List<SharedPayload> sharedPayloads = new ArrayList<>();
  private int sharedBytes;

  Frame() {
    clear();
  }

  /** Removes all records. */
  void clear() {
    buffer.clear(MAX_RETAINED_BYTES);
    buffer.extend(FrameHeader.SIZE);
    sharedPayloads.clear();
    sharedBytes = 0;
  }

  /** Returns the length, with the header. */
  int getByteCount() {
    return buffer.size() + sharedBytes;
  }

  void addRecord(LogRecord logRecord) {
    if (logRecord instanceof LogRecord.EntryRecord written
        && written.entry().payload().length > LogRecord.MAX_COPIED_BYTES) {
      byte[] payload = written.entry().payload();
      int start = buffer.size();
      written.encodePrefix(buffer);
      sharedPayloads.add(new SharedPayload(buffer.size(), payload));
      sharedBytes += payload.length;
      buffer.writeInt(LogRecord.computeCrc(buffer.array(), start, buffer.size() - start, payload));
    } else {
      logRecord.encode(buffer);
    }
  }

  /** Completes the frame after its last record. */
  void writeHeader(long logId, long runId, long number) {
    List<ByteBuffer> parts = listParts();
    parts.getFirst().position(FrameHeader.SIZE);
    CRC32C bodyCrc = new CRC32C();
    parts.forEach(bodyCrc::update);
    new FrameHeader(
            logId, runId, number, getByteCount() - FrameHeader.SIZE, (int) bodyCrc.getValue())
        .writeTo(buffer.array());
  }

  /** Returns new buffers whose concatenation is the frame. */
  List<ByteBuffer> listParts() {
    List<ByteBuffer> parts = new ArrayList<>(2 * sharedPayloads.size() + 1);
    int start = 0;
    for (SharedPayload payload : sharedPayloads) {
      parts.add(ByteBuffer.wrap(buffer.array(), start, payload.offset - start));
      parts.add(ByteBuffer.wrap(payload.bytes));
      start = payload.offset;
    }
    parts.add(ByteBuffer.wrap(buffer.array(), start, buffer.size() - start));
    return parts;
  }
}
