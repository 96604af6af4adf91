package io.twofold.api.wire;

import static io.twofold.api.wire.StreamWire.ENTRIES;
import static io.twofold.api.wire.StreamWire.PAYLOAD;
import static io.twofold.api.wire.StreamWire.TAG;

import io.twofold.api.v1.Proto;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of the message {@code ReplyBatch}, which lists its tags before it decodes any
 * reply. Malformed bytes throw an INVALID {@link TwofoldException}.
 */
public final class ReplyBatchView {
  private static final byte[] NO_BYTES = {};
  private static final int INTS_PER_REPLY = 3;

  /** The offset for a committed tag. */
  private static final int NO_REPLY = -1;

  private final WireReader reader = new WireReader();
  private byte[] bytes = NO_BYTES;

  /** The tag, offset and length of each reply. */
  private int[] entries = new int[16 * INTS_PER_REPLY];

  private int replyCount;
  private Proto.@Nullable Leadership leadership;
  private Proto.@Nullable Capabilities capabilities;
  private long requestLimit;
  private long arrivingBatchNumber;

  public void wrap(byte[] batch) {
    bytes = batch;
    replyCount = 0;
    leadership = null;
    capabilities = null;
    requestLimit = 0;
    arrivingBatchNumber = 0;
    reader.wrap(batch, 0, batch.length);
    try {
      for (int field; (field = reader.nextField()) != 0; ) {
        switch (field) {
          case ENTRIES -> readEntry();
          case Proto.ReplyBatch.COMMITTED_TAGS_FIELD_NUMBER ->
              addEntry(Math.toIntExact(reader.readLong()), NO_REPLY, 0);
          case Proto.ReplyBatch.LEADERSHIP_FIELD_NUMBER ->
              leadership = Proto.Leadership.parseFrom(reader.readBytes());
          case Proto.ReplyBatch.CAPABILITIES_FIELD_NUMBER ->
              capabilities = Proto.Capabilities.parseFrom(reader.readBytes());
          case Proto.ReplyBatch.REQUEST_LIMIT_FIELD_NUMBER -> requestLimit = reader.readLong();
          case Proto.ReplyBatch.ARRIVING_BATCH_NUMBER_FIELD_NUMBER ->
              arrivingBatchNumber = reader.readLong();
          default -> reader.skipField();
        }
      }
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
  }

  /** Releases the batch, which may be large. */
  public void clear() {
    wrap(NO_BYTES);
  }

  public Proto.@Nullable Leadership getLeadership() {
    return leadership;
  }

  public Proto.@Nullable Capabilities getCapabilities() {
    return capabilities;
  }

  /** Returns 0 if the batch leaves the limit unchanged. */
  public long getRequestLimit() {
    return requestLimit;
  }

  /** Returns 0 unless the batch reports the progress of an upload. */
  public long getArrivingBatchNumber() {
    return arrivingBatchNumber;
  }

  public int getReplyCount() {
    return replyCount;
  }

  public int getTag(int index) {
    return entries[index * INTS_PER_REPLY];
  }

  /**
   * Decodes a reply. It repeats its request's id, so a known {@code requestId} saves a string.
   * {@code template} is that of the request.
   */
  public Reply decodeReply(
      int index, @Nullable String requestId, @Nullable RequestTemplate template) {
    int entry = index * INTS_PER_REPLY;
    if (entries[entry + 1] == NO_REPLY) {
      if (template == null) {
        throw WireReader.malformed("committed_tags has the tag of a request without a template");
      }
      return ReplyWire.createCommitReply(requestId, template.getOperationCount());
    }
    try {
      return ReplyWire.read(reader.wrap(bytes, entries[entry + 1], entries[entry + 2]), requestId);
    } catch (IOException e) {
      throw WireReader.malformed(e);
    }
  }

  private void readEntry() throws IOException {
    int tag = 0;
    int offset = NO_REPLY;
    int length = 0;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case TAG -> tag = Math.toIntExact(reader.readLong());
        case PAYLOAD -> {
          length = reader.skipMessage();
          offset = reader.getPosition() - length;
        }
        default -> reader.skipField();
      }
    }
    reader.endMessage(limit);
    if (offset == NO_REPLY) {
      throw new IOException("TaggedReply has no reply");
    }
    addEntry(tag, offset, length);
  }

  private void addEntry(int tag, int offset, int length) {
    int entry = replyCount++ * INTS_PER_REPLY;
    if (entry == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entry);
    }
    entries[entry] = tag;
    entries[entry + 1] = offset;
    entries[entry + 2] = length;
  }
}
