package io.twofold.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one stream. A tag is an index, and is free again only after its reply, so
 * a late reply cannot pass for that of another call.
 */
final class CallTable {
  private @Nullable Call[] calls = new Call[16];
  private int[] freeTags = new int[calls.length];
  private int freeTagCount;
  private int usedTagCount;
  private int callCount;
  private int permitCount;

  boolean isEmpty() {
    return callCount == 0;
  }

  int getPermitCount() {
    return permitCount;
  }

  /** Returns the call's tag. */
  int add(Call call) {
    if (freeTagCount == 0 && usedTagCount == calls.length) {
      calls = Arrays.copyOf(calls, 2 * calls.length);
      freeTags = new int[calls.length];
    }
    int tag = freeTagCount > 0 ? freeTags[--freeTagCount] : usedTagCount++;
    calls[tag] = call;
    callCount++;
    permitCount += call.permitCount;
    return tag;
  }

  /** Returns the call of a reply, unless {@link #removeIf} has taken it. */
  @Nullable Call get(int tag) {
    return calls[tag];
  }

  void freeTag(int tag) {
    Call call = calls[tag];
    if (call != null) {
      callCount--;
      permitCount -= call.permitCount;
    }
    calls[tag] = null;
    freeTags[freeTagCount++] = tag;
  }

  boolean anyMatch(Predicate<Call> filter) {
    return Arrays.stream(calls, 0, usedTagCount)
        .anyMatch(call -> call != null && filter.test(call));
  }

  /** Removes and returns the matching calls. Their tags stay reserved. */
  List<Call> removeIf(Predicate<Call> filter) {
    List<Call> removedCalls = new ArrayList<>();
    for (int tag = 0; tag < usedTagCount; tag++) {
      Call call = calls[tag];
      if (call != null && filter.test(call)) {
        calls[tag] = null;
        removedCalls.add(call);
        permitCount -= call.permitCount;
      }
    }
    callCount -= removedCalls.size();
    return removedCalls;
  }
}
