package io.twofold.api.wire;

import io.twofold.model.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request's operations without their arguments, as tokens. Reusable by one thread.
 *
 * <p>All threads share the two tables without a lock. Entries are immutable, so a race costs only a
 * miss.
 */
final class RequestShape {
  private static final int MAX_TOKENS = 768;

  /** A shape gets a template once it has come this often, with no other shape of its counter. */
  private static final int MIN_REPETITIONS = 4;

  /** A shape has two possible slots, so that two frequent shapes rarely evict each other. */
  private static final @Nullable Entry[] ENTRIES = new Entry[1024];

  /** Each is the high bits of a shape's hash, and its count in the low byte. */
  private static final int[] COUNTERS = new int[1024];

  private static final int COUNT_MASK = 0xFF;
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  // A token has its type in the lowest byte, its field number in the next, and a number on top.
  private static final int MESSAGE_START = 0;
  private static final int MESSAGE_END = 1;
  private static final int NUMBER = 2;
  private static final int NAME = 3;
  private static final int COLUMN = 4;
  private static final int PLACEHOLDER = 5;

  /** A generated class would omit an empty string. */
  private static final String PLACEHOLDER_TEXT = "?";

  private static final class Entry {
    final long[] tokens;
    final String[] names;
    final RequestTemplate template;

    Entry(long[] tokens, String[] names, RequestTemplate template) {
      this.tokens = tokens;
      this.names = names;
      this.template = template;
    }
  }

  private final long[] tokens = new long[MAX_TOKENS];

  /** One for each token of the types NAME and COLUMN. */
  private final String[] names = new String[MAX_TOKENS];

  private int tokenCount;
  private int nameCount;
  private int nameCharCount;
  private long hash;
  private boolean isAbandoned;

  void clear() {
    tokenCount = 0;
    nameCount = 0;
    nameCharCount = 0;
    hash = 0;
    isAbandoned = false;
  }

  /** Marks a request that cannot have a template. */
  void abandon() {
    isAbandoned = true;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  void addMessageStart(int field) {
    addToken(MESSAGE_START, field, 0);
  }

  void addMessageEnd() {
    addToken(MESSAGE_END, 0, 0);
  }

  void addNumber(int field, int number) {
    addToken(NUMBER, field, number);
  }

  void addName(int field, String name) {
    addNamedToken(NAME, field, name);
  }

  void addColumn(int field, String name) {
    addNamedToken(COLUMN, field, name);
  }

  void addPlaceholder(int field) {
    addToken(PLACEHOLDER, field, 0);
  }

  @SuppressWarnings("ReferenceEquality") // Storing a reference costs the collector's barrier.
  private void addNamedToken(int type, int field, String name) {
    nameCharCount += Math.min(name.length(), RequestTemplate.MAX_BYTES + 1);
    if (nameCharCount > RequestTemplate.MAX_BYTES || tokenCount == MAX_TOKENS) {
      isAbandoned = true;
      return;
    }
    addToken(type, field, name.hashCode());
    if (names[nameCount] != name) {
      names[nameCount] = name;
    }
    nameCount++;
  }

  private void addToken(int type, int field, int number) {
    if (tokenCount == MAX_TOKENS) {
      isAbandoned = true;
      return;
    }
    long token = (long) number << Integer.SIZE | (long) field << Byte.SIZE | type;
    tokens[tokenCount++] = token;
    hash = Long.rotateLeft(hash, 7) + token;
  }

  /** Returns the template of this shape, or null for a rare one. Throws if it is invalid. */
  @Nullable RequestTemplate findTemplate(boolean skipsRareShapes) {
    int mixedHash = (int) (((hash ^ hash >>> Integer.SIZE) * HASH_MULTIPLIER) >>> Integer.SIZE);
    int slot = mixedHash >>> Byte.SIZE & (ENTRIES.length - 2);
    for (int index = slot; index <= slot + 1; index++) {
      Entry entry = ENTRIES[index];
      if (entry != null && matches(entry)) {
        return entry.template;
      }
    }
    if (skipsRareShapes && !countRepetition(mixedHash)) {
      return null;
    }
    RequestTemplate template = new RequestTemplate(encodeTemplate());
    ENTRIES[slot + 1] = ENTRIES[slot];
    ENTRIES[slot] =
        new Entry(Arrays.copyOf(tokens, tokenCount), Arrays.copyOf(names, nameCount), template);
    return template;
  }

  private boolean matches(Entry entry) {
    if (!Arrays.equals(entry.tokens, 0, entry.tokens.length, tokens, 0, tokenCount)) {
      return false;
    }
    for (int index = 0; index < nameCount; index++) {
      if (!names[index].equals(entry.names[index])) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the count has reached {@link #MIN_REPETITIONS}, after which it restarts. */
  private static boolean countRepetition(int mixedHash) {
    int index = mixedHash & (COUNTERS.length - 1);
    int counter = COUNTERS[index];
    int count = ((counter ^ mixedHash) & ~COUNT_MASK) == 0 ? (counter & COUNT_MASK) + 1 : 1;
    COUNTERS[index] = (mixedHash & ~COUNT_MASK) | count % MIN_REPETITIONS;
    return count == MIN_REPETITIONS;
  }

  private byte[] encodeTemplate() {
    WireWriter writer = new WireWriter(256);
    Deque<Integer> messageStarts = new ArrayDeque<>();
    int nameIndex = 0;
    for (int index = 0; index < tokenCount; index++) {
      long token = tokens[index];
      int field = (int) token >>> Byte.SIZE;
      switch ((byte) token) {
        case MESSAGE_START -> messageStarts.push(writer.beginMessage(field));
        case MESSAGE_END -> writer.endMessage(messageStarts.pop());
        case NUMBER -> writer.writeVarint(field, token >> Integer.SIZE);
        case NAME -> writer.writeString(field, names[nameIndex++]);
        case COLUMN -> writer.writeColumn(field, names[nameIndex++], Value.NULL);
        default -> writer.writeString(field, PLACEHOLDER_TEXT);
      }
    }
    return writer.toByteArray();
  }
}
