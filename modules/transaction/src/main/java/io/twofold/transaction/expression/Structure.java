package io.twofold.transaction.expression;

import io.twofold.model.Value;

/** A JSON array or object. Every other operand of an expression is a {@link Value}. */
public interface Structure {
  boolean isArray();

  int countChildren();

  int getByteCount();

  boolean hasSameContent(Structure other);
}
