package io.twofold.transaction.lock;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * A key on which every listed waiter waits for every listed holder. It stands for waiters times
 * holders edges of the wait-for graph in linear space.
 *
 * <p>A waiter has no edge to the waiters ahead of it. They wait for the same holders, and one that
 * is granted appears as a holder in the next snapshot.
 */
public record Conflict(String keyDescription, List<Contender> waiters, List<Contender> holders)
    implements Message {
  public static Conflict decode(ByteReader reader) {
    return new Conflict(
        reader.readString(),
        reader.readList(Contender::decode),
        reader.readList(Contender::decode));
  }

  /** Returns the waiters and holders of some conflicts, by which the cost of using them grows. */
  public static int countContenders(List<Conflict> conflicts) {
    int count = 0;
    for (Conflict conflict : conflicts) {
      count += conflict.countContenders();
    }
    return count;
  }

  public int countContenders() {
    return waiters.size() + holders.size();
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeString(keyDescription)
        .writeList(waiters, Contender::encode)
        .writeList(holders, Contender::encode);
  }
}
