package io.twofold.runtime.system;

import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the {@link Fragments} that arrive on one connection.
 *
 * <p>If the node has no memory for a large message, its first fragments are deferred, and the
 * connection has the sender pause its large messages. Dropping it would waste a whole transfer, and
 * leave its request unanswered until a resend.
 */
final class FragmentAssembler {
  private final Int2ObjectOpenHashMap<Fragments> incompleteByStream = new Int2ObjectOpenHashMap<>();
  private final IncomingMessages messages;
  private final LongSupplier clockNs;
  private final long maxPauseNs;

  /**
   * Fragments of large messages, from their id on. They fit the sender's {@link FragmentWindow}.
   */
  private final ArrayDeque<byte[]> deferredFragments = new ArrayDeque<>();

  private final ByteBudget.Account deferredMemory;
  private long pauseStartNs;
  private boolean isSenderSaturated;

  /** A message that has no memory after {@code maxPauseNs} is dropped, so that later ones pass. */
  FragmentAssembler(IncomingMessages messages, LongSupplier clockNs, long maxPauseNs) {
    this.messages = messages;
    this.clockNs = clockNs;
    this.maxPauseNs = maxPauseNs;
    this.deferredMemory = messages.openDeferralAccount();
  }

  /** Adds a fragment, and returns the run or large message that it completes, if any. */
  @Nullable Fragments addFragment(ByteReader fragment) {
    isSenderSaturated = fragment.readBoolean();
    int stream = fragment.readInt();
    if (stream == Fragments.LARGE_MESSAGE_STREAM) {
      pauseStartNs = isPaused() ? pauseStartNs : clockNs.getAsLong();
      if (isPaused() || mustWait(fragment)) {
        deferFragment(fragment);
        return null;
      }
    }
    return joinFragment(stream, fragment);
  }

  /** Returns whether the sender should pause, until {@link #retryDeferred} changes that. */
  boolean isPaused() {
    return !deferredFragments.isEmpty();
  }

  /** Joins the deferred fragments that need wait no longer, and returns the completed messages. */
  List<Fragments> retryDeferred() {
    List<Fragments> completed = new ArrayList<>();
    while (isPaused() && !mustWait(new ByteReader(deferredFragments.getFirst()))) {
      byte[] fragment = deferredFragments.removeFirst();
      deferredMemory.release(fragment.length);
      Fragments message = joinFragment(Fragments.LARGE_MESSAGE_STREAM, new ByteReader(fragment));
      if (message != null) {
        completed.add(message);
      }
    }
    return completed;
  }

  /** Returns whether the last fragment came from a saturated {@link FragmentQueue}. */
  boolean isSenderSaturated() {
    return isSenderSaturated;
  }

  /** Frees the incomplete messages of a closed connection. */
  void close() {
    incompleteByStream.values().forEach(Fragments::discard);
    incompleteByStream.clear();
    dropDeferred();
  }

  private boolean mustWait(ByteReader fragment) {
    long nowNs = clockNs.getAsLong();
    int length = Fragments.peekStartedLength(fragment);
    return length > IncomingMessages.MAX_UNCOUNTED_BYTES
        && nowNs - pauseStartNs < maxPauseNs
        && !messages.tryFreeMemory(length, nowNs);
  }

  private void deferFragment(ByteReader fragment) {
    if (messages.mayDeferMore()) {
      deferredMemory.forceReserve(fragment.remaining());
      deferredFragments.add(fragment.readRaw(fragment.remaining()));
    } else {
      dropDeferred();
    }
  }

  private void dropDeferred() {
    deferredFragments.clear();
    deferredMemory.releaseAll();
  }

  private @Nullable Fragments joinFragment(int stream, ByteReader fragment) {
    Fragments received =
        Fragments.receive(
            incompleteByStream.remove(stream), stream, fragment, messages, clockNs.getAsLong());
    if (received != null && received.getRemainingBytes() > 0) {
      incompleteByStream.put(stream, received);
      return null;
    }
    return received;
  }
}
