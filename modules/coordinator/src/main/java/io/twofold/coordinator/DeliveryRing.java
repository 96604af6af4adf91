package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import java.util.Arrays;

/**
 * The encoded messages that one participant has not acknowledged. They are numbered as they are
 * added, and are removed in about that order. Each has a tag for the owner's use.
 */
final class DeliveryRing {
  /** The tag of a number that has no message. */
  static final int NO_TAG = -1;

  /** How many bytes may be added between two compactions, at least. */
  static final InternalLimit MIN_SLACK_BYTES =
      new InternalLimit("delivery_slack_bytes", 8 << 10, 1);

  private static final int TAG = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int FIELD_COUNT = 3;
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_IDLE_CAPACITY = 4096;
  private static final int MAX_IDLE_BYTES = 256 << 10;

  private final int minSlackBytes;
  private final Message selectedMessage = this::copySelected;
  private ByteWriter bytes = new ByteWriter();
  private int[] entries = new int[MIN_CAPACITY * FIELD_COUNT];
  private int capacity = MIN_CAPACITY;
  private long firstNumber;
  private long nextNumber;
  private long selectedNumber;
  private int size;
  private long compactionThresholdBytes;

  DeliveryRing(long firstNumber, int minSlackBytes) {
    this.firstNumber = firstNumber;
    this.nextNumber = firstNumber;
    this.minSlackBytes = minSlackBytes;
  }

  int size() {
    return size;
  }

  /** Returns the number of the oldest message, or {@link #getNextNumber} if there is none. */
  long getFirstNumber() {
    return firstNumber;
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Adds a message with the next number. {@code tag} is not negative. */
  void add(int tag, Message message) {
    if (nextNumber - firstNumber == capacity) {
      // Each number finds its entry in one of the two copies.
      entries = Arrays.copyOf(entries, 2 * entries.length);
      System.arraycopy(entries, 0, entries, entries.length / 2, entries.length / 2);
      capacity *= 2;
    }
    if (bytes.size() > compactionThresholdBytes) {
      compact();
    }
    int entry = getEntry(nextNumber++);
    entries[entry + TAG] = tag;
    entries[entry + OFFSET] = bytes.size();
    message.encode(bytes);
    entries[entry + LENGTH] = bytes.size() - entries[entry + OFFSET];
    size++;
  }

  int getTag(long number) {
    boolean isInRange = Long.compareUnsigned(number - firstNumber, nextNumber - firstNumber) < 0;
    return isInRange ? entries[getEntry(number) + TAG] : NO_TAG;
  }

  /** Returns a message that is present. It is valid until the next call to this ring. */
  Message getMessage(long number) {
    selectedNumber = number;
    return selectedMessage;
  }

  /** Returns a reader of a message that is present. It is valid until the next {@link #add}. */
  ByteReader readMessage(long number) {
    int entry = getEntry(number);
    return new ByteReader(bytes.array(), entries[entry + OFFSET], entries[entry + LENGTH]);
  }

  /** Removes a message and returns its tag, or returns {@link #NO_TAG} if none has that number. */
  int remove(long number) {
    int tag = getTag(number);
    if (tag != NO_TAG) {
      entries[getEntry(number) + TAG] = NO_TAG;
      size--;
      while (firstNumber != nextNumber && entries[getEntry(firstNumber) + TAG] == NO_TAG) {
        firstNumber++;
      }
      if (size == 0) {
        clear();
      }
    }
    return tag;
  }

  private void clear() {
    bytes.truncate(0);
    if (bytes.array().length > MAX_IDLE_BYTES || capacity > MAX_IDLE_CAPACITY) {
      bytes = new ByteWriter();
      capacity = MIN_CAPACITY;
      entries = new int[capacity * FIELD_COUNT];
      compactionThresholdBytes = 0;
    }
  }

  /** Moves the present messages to the front, so that one old message retains no others. */
  private void compact() {
    int end = 0;
    for (long number = firstNumber; number != nextNumber; number++) {
      int entry = getEntry(number);
      if (entries[entry + TAG] != NO_TAG) {
        System.arraycopy(
            bytes.array(), entries[entry + OFFSET], bytes.array(), end, entries[entry + LENGTH]);
        entries[entry + OFFSET] = end;
        end += entries[entry + LENGTH];
      }
    }
    bytes.truncate(end);
    compactionThresholdBytes = 3L * end + (nextNumber - firstNumber) + minSlackBytes;
  }

  private void copySelected(ByteWriter writer) {
    int entry = getEntry(selectedNumber);
    writer.writeRaw(bytes.array(), entries[entry + OFFSET], entries[entry + LENGTH]);
  }

  private int getEntry(long number) {
    return ((int) number & (capacity - 1)) * FIELD_COUNT;
  }
}
