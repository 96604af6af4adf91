package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Joins the {@link Fragments} that arrive on one connection. */
final class FragmentAssembler {
  private final Int2ObjectOpenHashMap<Fragments> incompleteByStream = new Int2ObjectOpenHashMap<>();
  private final IncomingMessages budget;
  private final LongSupplier clockNs;
  private boolean isSenderSaturated;

  FragmentAssembler(IncomingMessages budget, LongSupplier clockNs) {
    this.budget = budget;
    this.clockNs = clockNs;
  }

  /** Adds a fragment, and returns the run or large message that it completes, if any. */
  @Nullable Fragments addFragment(ByteReader fragment) {
    isSenderSaturated = fragment.readBoolean();
    int stream = fragment.readInt();
    Fragments received =
        Fragments.receive(
            incompleteByStream.remove(stream), stream, fragment, budget, clockNs.getAsLong());
    if (received != null && received.getRemainingBytes() > 0) {
      incompleteByStream.put(stream, received);
      return null;
    }
    return received;
  }

  /** Returns whether the last fragment came from a saturated {@link FragmentQueue}. */
  boolean isSenderSaturated() {
    return isSenderSaturated;
  }

  /** Frees the incomplete messages of a closed connection. */
  void close() {
    incompleteByStream.values().forEach(Fragments::discard);
    incompleteByStream.clear();
  }
}
