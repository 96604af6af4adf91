package io.twofold.api.wire;

import java.io.IOException;

/** A part of a template's view that each request fills from one of its arguments. */
abstract sealed class Placeholder permits FieldView, TextView {
  /** Reads the field whose tag {@code reader} has just read. */
  abstract void readArgument(WireReader reader) throws IOException;
}
