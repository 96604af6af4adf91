package io.twofold.rowstore;

import io.twofold.model.Column;
import io.twofold.model.Value;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.transaction.textheld.TextHeldType;

/** How a column must compare with the value of a check or filter. Ordinals are encoded. */
enum Relation {
  EQUAL(""),
  AT_LEAST("at least "),
  AT_MOST("at most ");

  private final String messagePrefix;

  Relation(String messagePrefix) {
    this.messagePrefix = messagePrefix;
  }

  /** Returns the words before the expected value in an error message. */
  String getMessagePrefix() {
    return messagePrefix;
  }

  /** Compares stored values of one column. Null equals null and is within no bound. */
  boolean isSatisfied(Column column, Value actual, Value expected) {
    if (actual instanceof Value.Null || expected instanceof Value.Null) {
      return actual.equals(expected);
    }
    TextHeldType type = this == EQUAL ? TextHeldType.findType(column) : null;
    if (type != null) {
      return type.isEqual(actual.asString(), expected.asString());
    }
    int order = KeyCodec.compareValues(actual, expected);
    return switch (this) {
      case EQUAL -> order == 0;
      case AT_LEAST -> order >= 0;
      case AT_MOST -> order <= 0;
    };
  }
}
