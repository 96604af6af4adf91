package io.twofold.document.json;

import org.jspecify.annotations.Nullable;

/**
 * How a store interprets JSON values. The defaults are those of a store that keeps their text. All
 * values are compact text, and all methods are thread-safe.
 */
public interface ValueMapping {
  ValueMapping VERBATIM = new ValueMapping() {};

  /** A store or a view whose mapping is not {@link #VERBATIM}. */
  interface Provider {
    ValueMapping getValueMapping();
  }

  /** The types in which a store holds numbers that are no 64-bit integers. */
  enum FractionType {
    DOUBLE,
    DECIMAL
  }

  static ValueMapping of(Object storeOrView) {
    return storeOrView instanceof Provider provider ? provider.getValueMapping() : VERBATIM;
  }

  /**
   * Returns the text that is read back after storing {@code value}. Normalizing it has no effect.
   *
   * @throws EditException if the store cannot represent the value
   */
  default byte[] normalize(byte[] value) {
    return value;
  }

  /** Returns the type that a JSON number has in the store, or null if it has neither. */
  default @Nullable FractionType findFractionType(String number) {
    return null;
  }

  /** Is {@link #normalize}, but returns {@code value} itself if the store cannot represent it. */
  default byte[] normalizeIfStorable(byte[] value) {
    try {
      return normalize(value);
    } catch (EditException _) {
      return value;
    }
  }

  /**
   * Throws {@link EditException} if the store refuses {@code edit} as the next edit of {@code
   * draft}. Only the vote asks, so an edit that an earlier release has accepted still applies.
   *
   * @return false if the answer needs {@link Draft#loadBody}
   */
  default boolean validateEdit(Edit edit, Draft draft) {
    return true;
  }

  /**
   * Returns whether the last edit of {@code draft}, at {@code path}, has given an enclosing object
   * a form that the store does not keep as an object. Requires {@link Draft#hasBody}.
   */
  default boolean hasConvertedAncestor(String path, Draft draft) {
    return false;
  }

  /** Returns whether two texts are the same value for {@code document.check}. */
  default boolean areEqual(byte[] left, byte[] right) {
    return ParsedJson.areEqual(left, right) || WrapperEquality.areEqual(left, right);
  }
}
