package io.twofold.document.participant;

import io.twofold.document.json.EditCursor;
import io.twofold.document.json.Patch;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;

/** A movable view of an encoded command: any command's key, and all parts of a write. */
final class CommandView {
  private static final Precondition[] PRECONDITIONS = Precondition.values();

  private final ByteReader reader = new ByteReader(Patch.EMPTY.bytes());
  private final ByteSlice key = new ByteSlice();
  private final EditCursor edit = new EditCursor();
  private int type;
  private long viewedBytes;

  /** Moves {@code view} to the key of {@code command}. */
  static ByteSlice readKey(ByteSlice command, ByteSlice view) {
    return new ByteReader(command.array(), command.offset() + 1, command.length() - 1)
        .readBytes(view);
  }

  CommandView wrap(ByteSlice command) {
    reader.wrap(command.array(), command.offset(), command.length());
    type = reader.readByte();
    reader.readBytes(key);
    viewedBytes += command.length();
    return this;
  }

  /** Returns the total size of the commands that it has viewed. */
  long getViewedBytes() {
    return viewedBytes;
  }

  /** Returns whether the command is a plain write, whose parts this view can show. */
  boolean isWrite() {
    return type == DocumentCommand.WRITE;
  }

  /** Returns whether the command is a write in any form. Every rule about writes must use this. */
  boolean changesDocument() {
    return isWrite() || type == DocumentCommand.RULE_WRITE;
  }

  /** Returns whether the command is a {@link DocumentCommand.Read}. */
  boolean isRead() {
    return type == DocumentCommand.GET
        || type == DocumentCommand.GET_SLICE
        || type == DocumentCommand.CHECK;
  }

  boolean hasKey(ByteKey other) {
    return key.contentEquals(other.bytes());
  }

  ByteKey copyKey() {
    return new ByteKey(key.toByteArray());
  }

  /** Requires a write. */
  Precondition getPrecondition() {
    return PRECONDITIONS[reader.array()[reader.position()]];
  }

  /** Requires a write. */
  EditCursor getEdit() {
    edit.wrap(reader.array(), reader.position() + 1, reader.remaining() - 1).advance();
    return edit;
  }
}
