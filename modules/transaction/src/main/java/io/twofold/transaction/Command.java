package io.twofold.transaction;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * An operation in the encoding of its store, which the coordinator does not interpret.
 *
 * @param operationIndex the operation's index in the client's request
 */
public record Command(int operationIndex, byte[] bytes) implements Message {
  public static List<Command> decodeList(ByteReader reader) {
    return reader.readList(Command::decode);
  }

  private static Command decode(ByteReader reader) {
    return new Command(reader.readVarintAsInt(), reader.readBytes());
  }

  /** Returns the encoding that {@link #decodeList} and a {@link CommandCursor} read. */
  public static ByteSlice encodeList(List<Command> commands) {
    return new ByteSlice().wrap(new ByteWriter().writeList(commands, Command::encode));
  }

  public static long countBytes(List<Command> commands) {
    long byteCount = 0;
    for (int index = 0; index < commands.size(); index++) {
      byteCount += commands.get(index).bytes.length;
    }
    return byteCount;
  }

  /** Returns the key of a row shard's command, each of which starts with a type and its key. */
  public ByteKey readRowKey() {
    return new ByteKey(new ByteReader(bytes, 1, bytes.length - 1).readBytes());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(operationIndex).writeBytes(bytes);
  }
}
