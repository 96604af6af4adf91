package io.twofold.transaction;

import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sequence numbers of one coordinator term that a participant has seen. It proves most attempts
 * new without a lookup, also those that have waited for credit while later ones passed them.
 */
final class SeenSequences {
  /** A coordinator counts in several series, which lie further apart than this many bits. */
  private static final int SERIES_BITS = 36;

  private static final int WORD_COUNT = 4096;

  private static final class Series {
    long highestSequence = -1;

    /**
     * A ring with a bit for each recent number, which is set unless that is known to be new. Null
     * until a number arrives out of order.
     */
    long @Nullable [] words;

    boolean isKnownToBeNew(long sequence) {
      return sequence > highestSequence
          || (words != null
              && isInRing(sequence)
              && (words[getIndex(sequence / Long.SIZE)] & 1L << sequence) == 0);
    }

    void add(long sequence) {
      if (words == null && sequence < highestSequence) {
        words = new long[WORD_COUNT];
        Arrays.fill(words, -1);
      }
      if (words != null && isInRing(sequence)) {
        long highestWord = highestSequence / Long.SIZE;
        long lastNewWord = Math.min(sequence / Long.SIZE, highestWord + WORD_COUNT);
        for (long word = highestWord + 1; word <= lastNewWord; word++) {
          words[getIndex(word)] = 0;
        }
        words[getIndex(sequence / Long.SIZE)] |= 1L << sequence;
      }
      highestSequence = Math.max(highestSequence, sequence);
    }

    private boolean isInRing(long sequence) {
      return highestSequence / Long.SIZE - sequence / Long.SIZE < WORD_COUNT;
    }

    private static int getIndex(long word) {
      return (int) (word % WORD_COUNT);
    }
  }

  private final Long2ObjectArrayMap<Series> seriesByPrefix = new Long2ObjectArrayMap<>();

  boolean isKnownToBeNew(long sequence) {
    Series series = seriesByPrefix.get(sequence >>> SERIES_BITS);
    return series == null || series.isKnownToBeNew(sequence);
  }

  void add(long sequence) {
    Series series = seriesByPrefix.get(sequence >>> SERIES_BITS);
    if (series == null) {
      series = new Series();
      seriesByPrefix.put(sequence >>> SERIES_BITS, series);
    }
    series.add(sequence);
  }
}
