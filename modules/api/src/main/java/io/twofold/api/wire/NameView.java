package io.twofold.api.wire;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of the name of a table, column, collection or path. It usually reads the same
 * name as before, and then neither decodes nor resolves it again. An absent field is empty.
 */
public final class NameView {
  private static final byte[] NO_BYTES = {};

  private byte[] utf8 = NO_BYTES;
  private String text = "";

  // The last call of resolve since the name changed.
  private @Nullable Object lastScope;
  private @Nullable Object lastResolver;
  private @Nullable Object lastResult;

  NameView() {}

  /** Returns the name's bytes, which must not be modified. */
  public byte[] utf8() {
    return utf8;
  }

  /**
   * Returns {@code resolver.apply(scope, name)}, and memoizes it for the same two objects. The
   * scope must be immutable, like a catalog, so that a schema change is another scope.
   */
  @SuppressWarnings({"unchecked", "ReferenceEquality", "NullAway"})
  public <S, T> T resolve(S scope, BiFunction<S, String, T> resolver) {
    if (scope != lastScope || resolver != lastResolver) {
      lastResult = resolver.apply(scope, text);
      lastScope = scope;
      lastResolver = resolver;
    }
    return (T) lastResult;
  }

  @Override
  public String toString() {
    return text;
  }

  void read(WireReader reader) throws IOException {
    int length = reader.skipMessage();
    int end = reader.getPosition();
    if (!Arrays.equals(utf8, 0, utf8.length, reader.getBytes(), end - length, end)) {
      set(reader.decodeName(length), Arrays.copyOfRange(reader.getBytes(), end - length, end));
    }
  }

  /** Ends the reading of a message, which may have lacked the field. */
  void clearUnless(boolean isPresent) {
    if (!isPresent && utf8.length > 0) {
      set("", NO_BYTES);
    }
  }

  private void set(String newText, byte[] newUtf8) {
    text = newText;
    utf8 = newUtf8;
    lastResolver = null;
  }
}
