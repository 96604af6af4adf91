package io.twofold.transfer;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.Deque;

/** Remembers which lines have a quote, since a parsed CSV field does not say whether it had one. */
final class QuoteTrackingReader extends Reader {
  private final Reader source;

  /** Holds only the lines from the last argument of {@link #hasQuote} on. */
  private final Deque<Long> quotedLineOffsets = new ArrayDeque<>();

  private long readCount;
  private long lineOffset;
  private boolean isLineQuoted;

  QuoteTrackingReader(Reader source) {
    this.source = source;
  }

  /** Returns whether the line at the character {@code offset} has a quote. Offsets must ascend. */
  boolean hasQuote(long offset) {
    while (!quotedLineOffsets.isEmpty() && quotedLineOffsets.getFirst() < offset) {
      quotedLineOffsets.removeFirst();
    }
    return !quotedLineOffsets.isEmpty() && quotedLineOffsets.getFirst() == offset;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = source.read(buffer, offset, length);
    for (int index = offset; index < offset + count; index++) {
      readCount++;
      if (buffer[index] == '\n' || buffer[index] == '\r') {
        lineOffset = readCount;
        isLineQuoted = false;
      } else if (buffer[index] == '"' && !isLineQuoted) {
        quotedLineOffsets.addLast(lineOffset);
        isLineQuoted = true;
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
