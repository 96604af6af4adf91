package io.twofold.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Handles the messages of a loop iteration in order, in groups as {@link Preloading} does. */
public final class GroupingHandler<T> implements MessageHandler {
  /** Handles a decoded message. */
  public interface Receiver<T> {
    void onMessage(int senderNodeId, T message);
  }

  private final EventLoop loop;
  private final Function<ByteReader, T> decoder;
  private final Preloading<T> preloading;
  private final int[] senderNodeIds = new int[Preloading.GROUP_SIZE];
  private List<T> group = new ArrayList<>();
  private int handledCount;
  private boolean isFlushScheduled;

  public GroupingHandler(
      EventLoop loop,
      Function<ByteReader, T> decoder,
      ToIntFunction<List<T>> preloader,
      Receiver<T> receiver) {
    this.loop = loop;
    this.decoder = decoder;
    this.preloading =
        new Preloading<>(
            preloader, message -> receiver.onMessage(senderNodeIds[handledCount++], message));
  }

  @Override
  public void onMessage(int senderNodeId, ByteReader reader) {
    senderNodeIds[group.size()] = senderNodeId;
    group.add(decoder.apply(reader));
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.runAtIterationEnd(
          () -> {
            isFlushScheduled = false;
            flushGroup();
          });
    } else if (group.size() == Preloading.GROUP_SIZE) {
      flushGroup();
    }
  }

  private void flushGroup() {
    handledCount = 0;
    preloading.handleAll(group);
    // A new list is in the young generation, so the collector need not track stores into it.
    group = new ArrayList<>(Preloading.GROUP_SIZE);
  }
}
