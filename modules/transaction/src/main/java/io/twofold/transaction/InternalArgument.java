package io.twofold.transaction;

/** What a node adds to an operation of its own transaction. No client can send one. */
public sealed interface InternalArgument {
  /** Makes a document check pass exactly if the document has {@code version} (R80). */
  record ExpectedVersion(long version) implements InternalArgument {}

  /**
   * Makes a document put or insert store this Unix time as its write time, and the type of an
   * exported id.
   */
  record WriteTime(long timeMs, boolean hasLongId) implements InternalArgument {}

  /** Makes a row put or insert store its values unchanged by triggers, which have already run. */
  record ExportedRow() implements InternalArgument {}
}
