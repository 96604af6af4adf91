package io.twofold.runtime;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Collects the byte strings that a large outgoing message references instead of copying them; see
 * {@link ByteWriter#writeShared}. The message is then a list of segments whose concatenation is its
 * encoding: written bytes, a shared string, written bytes, and so on.
 */
public final class SegmentBuilder {
  /** A message shares strings only once it exceeds this size. */
  public static final InternalLimit MAX_SMALL_MESSAGE_BYTES =
      new InternalLimit("small_message_bytes", 1 << 20, 32);

  private static final InternalLimit MIN_SHARED_BYTES =
      new InternalLimit("shared_string_bytes", 16 << 10, 8);

  private final int maxSmallMessageBytes;
  private final int minSharedBytes;
  private final List<ByteSlice> strings = new ArrayList<>();

  /** For each of {@link #strings}, the writer's size when it was shared. */
  private final IntArrayList positions = new IntArrayList();

  private int start;
  private long sharedBytes;

  public SegmentBuilder(ToIntFunction<InternalLimit> limits) {
    maxSmallMessageBytes = limits.applyAsInt(MAX_SMALL_MESSAGE_BYTES);
    minSharedBytes = limits.applyAsInt(MIN_SHARED_BYTES);
  }

  /**
   * Appends {@code message} to a writer that was created with this builder.
   *
   * @return the message's size. If it {@link #isFragmented}, the caller must call {@link
   *     #takeSegments}.
   */
  public long encode(Message message, ByteWriter writer) {
    start = writer.size();
    message.encode(writer);
    return writer.size() - start + sharedBytes;
  }

  private boolean isLarge(long messageBytes) {
    return messageBytes > maxSmallMessageBytes;
  }

  /** Returns whether {@code message}, of {@code messageBytes}, travels in fragments. */
  public boolean isFragmented(Message message, long messageBytes) {
    return message.isAlwaysFragmented() || (isLarge(messageBytes) && !message.keepsOrder());
  }

  /** Removes the last message and all after {@code newSize} from {@code writer}, and returns it. */
  public List<ByteSlice> takeSegments(ByteWriter writer, int newSize) {
    int end = writer.size();
    byte[] written = writer.detachArray(newSize);
    List<ByteSlice> segments = new ArrayList<>();
    for (int index = 0; index < strings.size(); index++) {
      segments.add(new ByteSlice().wrap(written, start, positions.getInt(index) - start));
      segments.add(strings.get(index));
      start = positions.getInt(index);
    }
    segments.add(new ByteSlice().wrap(written, start, end - start));
    strings.clear();
    positions.clear();
    sharedBytes = 0;
    return segments;
  }

  boolean tryShare(int position, byte[] array, int offset, int length) {
    if (length < minSharedBytes || !isLarge(position - start + sharedBytes + length)) {
      return false;
    }
    strings.add(new ByteSlice().wrap(array, offset, length));
    positions.add(position);
    sharedBytes += length;
    return true;
  }
}
