package io.twofold.checker;

import java.util.List;

/**
 * What a transaction wrote to one key, or learned about it. Every written value and every list
 * element is unique in its history, so a read identifies the writes that it saw.
 */
public sealed interface Access {
  /** The value of a register that does not exist. */
  long ABSENT = 0;

  /** The value of a read whose result had expired before a reply arrived. */
  long UNKNOWN = -1;

  String key();

  /** Appends to a list. The elements of one transaction ascend. */
  record ListAppend(String key, long element) implements Access {}

  record ListRead(String key, List<Long> elements) implements Access {}

  /** Writes or deletes a register. A committed transaction has read the register before. */
  record RegisterWrite(String key, long value) implements Access {}

  record RegisterRead(String key, long value) implements Access {}

  /** A rejection, which claims that the register did not hold {@code value}. */
  record RegisterMismatch(String key, long value) implements Access {}

  /** Adds {@code delta} to a counter's bounded balance, and {@code 1L << bitIndex} to its mask. */
  record CounterAdd(String key, int bitIndex, long delta) implements Access {}

  /** Reads a counter, whose {@code mask} shows which adds the balance includes. */
  record CounterRead(String key, long balance, long mask) implements Access {}

  /** A rejection, which claims that the transaction's adds would have crossed a bound. */
  record CounterRejection(String key) implements Access {}
}
