package io.twofold.raft.log.migration;

import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Checksums of some of a group's commands, from which two replicas learn whether they share a
 * history. It has the last two indexes that are multiples of each power of 2, so the samples of a
 * log and of a prefix overlap if the prefix has more than half of the indexes.
 *
 * @param commands in descending order of index
 */
public record LogSample(long lastIndex, List<Command> commands) implements Message {
  /** An entry of type 0 with a payload. Any other entry may be equal in unrelated logs. */
  public record Command(long index, long term, int crc) {}

  /** Reads a retained entry of one group. Blocks. */
  public interface EntrySource {
    LogEntry readEntry(long index) throws IOException;
  }

  public static LogSample read(long lastIndex, LongPredicate isRetained, EntrySource source)
      throws IOException {
    long lastCommandIndex = lastIndex;
    while (isRetained.test(lastCommandIndex) && !isCommand(source.readEntry(lastCommandIndex))) {
      lastCommandIndex--;
    }
    TreeMap<Long, Command> commands = new TreeMap<>();
    for (long step = 1; step <= lastCommandIndex; step *= 2) {
      long multiple = lastCommandIndex / step * step;
      for (long index : new long[] {multiple, multiple - step}) {
        if (isRetained.test(index) && !commands.containsKey(index)) {
          LogEntry entry = source.readEntry(index);
          if (isCommand(entry)) {
            int crc = Checksums.computeCrc(entry.payload(), 0, entry.payload().length);
            commands.put(index, new Command(index, entry.term(), crc));
          }
        }
      }
    }
    return new LogSample(lastIndex, List.copyOf(commands.reversed().values()));
  }

  private static boolean isCommand(LogEntry entry) {
    return entry.type() == 0 && entry.payload().length > 0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(lastIndex)
        .writeList(
            commands,
            (command, output) ->
                output.writeVarint(command.index).writeVarint(command.term).writeInt(command.crc));
  }

  public static LogSample decode(ByteReader reader) {
    return new LogSample(
        reader.readVarint(),
        reader.readList(
            input -> new Command(input.readVarint(), input.readVarint(), input.readInt())));
  }
}
