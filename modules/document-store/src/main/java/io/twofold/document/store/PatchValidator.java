package io.twofold.document.store;

import io.twofold.document.json.Draft;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Patch;
import io.twofold.runtime.ByteKey;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implemented by a {@link DocumentStore} that cannot hold every JSON document. */
public interface PatchValidator {
  /**
   * Stands for each version at which a document is absent. It is never outdated, since an intent
   * may be written on a later absent version than the one that was read.
   */
  long ABSENT_VERSION = Long.MIN_VALUE;

  /**
   * Why the store cannot apply a patch.
   *
   * @param editIndex the edit at fault, which is the last one if only the result is invalid
   */
  record Violation(EditException cause, int editIndex) {}

  /**
   * Checks that the store can attach {@code patch} to a version, and then apply it (R9).
   *
   * @param isNeeded once it returns false, the check may end without a callback
   * @param callback receives the violation; null if there is none, or if {@code version} is
   *     outdated
   */
  void validatePatch(
      ByteKey key,
      long version,
      Patch patch,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback);

  /**
   * Is {@link #validatePatch} for a write group, whose members commit separately, so that the store
   * must be able to hold the body after each edit. A violation may also name an edit whose result
   * is merely unverified, since that edit's member then runs again alone.
   */
  void validateGroupPatch(
      ByteKey key,
      long version,
      Patch patch,
      BooleanSupplier isNeeded,
      Consumer<@Nullable Violation> callback);

  /** Returns why the store takes no further write like that of {@code draft} for now, or null. */
  default @Nullable String findWriteRefusal(ByteKey key, Draft draft) {
    return null;
  }
}
