package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twofold.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An object, whose members keep their order and the spelling of their names. Members that no path
 * has addressed stay in the original text.
 */
final class ObjectNode implements JsonNode {
  private static final int MAX_UNINDEXED_SEARCHES = 8;

  /** A member that a path has addressed. */
  private static final class Member {
    final Slice name;

    /** The offset after its value in the original text, if it is there. */
    final int originalEnd;

    /** Null once the member is removed. */
    @Nullable JsonNode value;

    Member(Slice name, int originalEnd, JsonNode value) {
      this.name = name;
      this.originalEnd = originalEnd;
      this.value = value;
    }
  }

  private final Slice original;

  /** Maps a name that is known to be absent to null. */
  private final Map<String, @Nullable Member> membersByName = new HashMap<>();

  /** By the offset of the name in the original text. Added members follow that text. */
  private final TreeMap<Integer, Member> membersByOffset = new TreeMap<>();

  /** For each original member its name's hash and then its offset, sorted. Built on demand. */
  private long @Nullable [] nameIndex;

  /** The size of the members that stay in the original text, each with a separator. */
  private int unaddressedBytes;

  private int presentCount;

  ObjectNode(Slice original) {
    this.original = original;
    this.unaddressedBytes = original.computeSize() == 2 ? 0 : original.computeSize() - 1;
  }

  @Nullable JsonNode getMember(String name) {
    Member member = findMember(name);
    return member == null ? null : member.value;
  }

  void replaceMember(String name, JsonNode value) {
    requireNonNull(findMember(name)).value = value;
  }

  /** Adds a new member, and returns by how many bytes the text grows. */
  int addMember(String name, JsonNode value) {
    String escaped = new String(JsonStringEncoder.getInstance().quoteAsString(name));
    Member member =
        new Member(new Slice(('"' + escaped + '"').getBytes(UTF_8)), original.end(), value);
    int separatorSize = isEmpty() ? 0 : 1;
    membersByName.put(name, member);
    membersByOffset.put(original.end() + membersByOffset.size(), member);
    presentCount++;
    return member.name.computeSize() + 1 + value.computeSize() + separatorSize;
  }

  /** Removes a member if it exists, and returns by how many bytes the text shrinks. */
  int removeMember(String name) {
    Member member = findMember(name);
    if (member == null || member.value == null) {
      return 0;
    }
    int size = member.name.computeSize() + 1 + member.value.computeSize();
    member.value = null;
    presentCount--;
    return size + (isEmpty() ? 0 : 1);
  }

  @Override
  public void replaceChildren(UnaryOperator<JsonNode> replacer) {
    for (Member member : membersByOffset.values()) {
      member.value = member.value == null ? null : replacer.apply(member.value);
    }
  }

  @Override
  public int computeSize() {
    int size = (isEmpty() ? 2 : 1) + unaddressedBytes;
    for (Member member : membersByOffset.values()) {
      size += member.value == null ? 0 : member.name.computeSize() + member.value.computeSize() + 2;
    }
    return size;
  }

  @Override
  public void writeTo(ByteWriter output) {
    int start = output.writeByte('{').size();
    int position = original.start() + 1;
    for (Map.Entry<Integer, Member> entry : membersByOffset.entrySet()) {
      Member member = entry.getValue();
      writeOriginalMembers(output, start, position, Math.min(entry.getKey(), original.end()) - 1);
      position = member.originalEnd + 1;
      if (member.value != null) {
        member.name.writeTo(output.size() > start ? output.writeByte(',') : output);
        member.value.writeTo(output.writeByte(':'));
      }
    }
    writeOriginalMembers(output, start, position, original.end() - 1);
    output.writeByte('}');
  }

  private void writeOriginalMembers(ByteWriter output, int outputStart, int start, int end) {
    if (start < end) {
      (output.size() > outputStart ? output.writeByte(',') : output)
          .writeRaw(original.text(), start, end - start);
    }
  }

  private boolean isEmpty() {
    return unaddressedBytes == 0 && presentCount == 0;
  }

  private @Nullable Member findMember(String name) {
    if (membersByName.containsKey(name)) {
      return membersByName.get(name);
    }
    int start =
        membersByName.size() < MAX_UNINDEXED_SEARCHES ? searchText(name) : searchIndex(name);
    Member member = null;
    if (start >= 0) {
      byte[] text = original.text();
      int colon = JsonScanner.skipValue(text, start);
      int end = JsonScanner.skipValue(text, colon + 1);
      member = new Member(new Slice(text, start, colon), end, new Slice(text, colon + 1, end));
      membersByOffset.put(start, member);
      unaddressedBytes -= end + 1 - start;
      presentCount++;
    }
    membersByName.put(name, member);
    return member;
  }

  /** Returns the offset of an original member, or -1. */
  private int searchText(String name) {
    for (int start = original.start() + 1; start < original.end() - 1; start = skipMember(start)) {
      if (hasName(start, name)) {
        return start;
      }
    }
    return -1;
  }

  private int searchIndex(String name) {
    if (nameIndex == null) {
      LongArrayList entries = new LongArrayList();
      for (int start = original.start() + 1;
          start < original.end() - 1;
          start = skipMember(start)) {
        entries.add((long) StringDecoder.computeHashCode(original.text(), start) << 32 | start);
      }
      nameIndex = entries.toLongArray();
      Arrays.sort(nameIndex);
    }
    // No member is at offset 0, so the search ends before the first entry with the hash.
    int index = ~Arrays.binarySearch(nameIndex, (long) name.hashCode() << 32);
    for (; index < nameIndex.length && nameIndex[index] >> 32 == name.hashCode(); index++) {
      if (hasName((int) nameIndex[index], name)) {
        return (int) nameIndex[index];
      }
    }
    return -1;
  }

  private int skipMember(int start) {
    return JsonScanner.skipElements(original.text(), start, 2);
  }

  private boolean hasName(int start, String name) {
    return StringDecoder.decodePrefix(original.text(), start, name.length() + 1).equals(name);
  }
}
