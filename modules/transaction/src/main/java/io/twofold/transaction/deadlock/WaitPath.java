package io.twofold.transaction.deadlock;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * A path in the wait-for graph: each of {@code members} waits for the next.
 *
 * @param keyDescriptions the last keys on the path, for the victim's error message
 */
public record WaitPath(List<PathMember> members, List<String> keyDescriptions) implements Message {
  static final WaitPath EMPTY = new WaitPath(List.of(), List.of());

  private static final int MAX_KEY_COUNT = 8;

  /** Up to this length every probe is forwarded, so the wait that closes a cycle also finds it. */
  private static final int MAX_UNRANKED_MEMBER_COUNT = 16;

  static WaitPath decode(ByteReader reader) {
    return new WaitPath(
        reader.readList(PathMember::decode), reader.readList(ByteReader::readString));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeList(members, PathMember::encode)
        .writeList(keyDescriptions, (description, output) -> output.writeString(description));
  }

  /** Returns this path followed by {@code waiter} and the key that it waits for. */
  WaitPath appendWait(PathMember waiter, String keyDescription) {
    List<PathMember> allMembers = new ArrayList<>(members);
    allMembers.add(waiter);
    List<String> keys = new ArrayList<>(takeLast(keyDescriptions, MAX_KEY_COUNT - 1));
    keys.add(keyDescription);
    return new WaitPath(allMembers, keys);
  }

  WaitPath getSuffix(int memberCount) {
    return new WaitPath(takeLast(members, memberCount), takeLast(keyDescriptions, memberCount));
  }

  /**
   * Returns whether a probe continues past this path. A long path does only if its first member has
   * the highest hash, which holds for one member of every cycle. A chain of n waits thus costs O(n
   * log n) messages instead of O(n²).
   */
  boolean isExtensible() {
    if (members.size() <= MAX_UNRANKED_MEMBER_COUNT) {
      return true;
    }
    int firstHash = members.getFirst().attempt().hashAttempt();
    return members.stream().allMatch(member -> member.attempt().hashAttempt() <= firstHash);
  }

  private static <T> List<T> takeLast(List<T> elements, int maxCount) {
    return elements.subList(Math.max(0, elements.size() - maxCount), elements.size());
  }
}
