package io.twofold.transaction;

import java.util.List;

/** What a node adds to an operation. No client can send one. */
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

  /** Makes a row write abort if a trigger sets a reference to one of {@code tables} (R150). */
  record ForbiddenParents(List<String> tables) implements InternalArgument {}
}
