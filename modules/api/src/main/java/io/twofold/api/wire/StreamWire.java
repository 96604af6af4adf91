package io.twofold.api.wire;

import com.google.protobuf.CodedOutputStream;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages {@code RequestBatch} and {@code ReplyBatch}. A batch is its entries, concatenated.
 */
public final class StreamWire {
  public static final MethodDescriptor.Marshaller<InputStream> STREAM_MARSHALLER =
      new StreamMarshaller();
  public static final MethodDescriptor.Marshaller<byte[]> BYTES_MARSHALLER = new BytesMarshaller();

  /** The call {@code Stream} for a node, with its messages left as gRPC's own streams. */
  public static final MethodDescriptor<InputStream, InputStream> METHOD =
      TwofoldGrpc.getStreamMethod().toBuilder(STREAM_MARSHALLER, STREAM_MARSHALLER).build();

  /** The same call for a client. Both sides send with {@link WireWriter#sendTo}. */
  public static final MethodDescriptor<InputStream, byte[]> CLIENT_METHOD =
      METHOD.toBuilder(STREAM_MARSHALLER, BYTES_MARSHALLER).build();

  static final int ENTRIES = 1;
  static final int TAG = 1;
  static final int PAYLOAD = 2;
  private static final int TEMPLATED_PAYLOAD = Proto.TaggedRequest.TEMPLATED_REQUEST_FIELD_NUMBER;
  private static final int TEMPLATE_INDEX = Proto.TaggedRequest.TEMPLATE_INDEX_FIELD_NUMBER;
  private static final int TEMPLATES = Proto.RequestBatch.TEMPLATES_FIELD_NUMBER;

  /** Receives each request of a batch undecoded, so that each can be INVALID by itself. */
  public interface RequestVisitor {
    /** With a {@code template}, the request is a {@code TemplatedRequest}. */
    void onRequest(
        long tag, @Nullable RequestTemplate template, byte[] batch, int offset, int length);

    default void onTickChange(boolean isTicked) {}
  }

  private record Content(byte[] array, int length) {}

  private StreamWire() {}

  public static void addRequest(WireWriter batch, long tag, byte[] encodedRequest) {
    batch.beginMessage(
        ENTRIES,
        CodedOutputStream.computeUInt64Size(TAG, tag)
            + CodedOutputStream.computeByteArraySize(PAYLOAD, encodedRequest));
    batch.writeVarint(TAG, tag);
    batch.writeBytes(PAYLOAD, encodedRequest);
  }

  /** Adds a template, which gets the next index of the batch. */
  public static void addTemplate(WireWriter batch, RequestTemplate template) {
    batch.writeBytes(TEMPLATES, template.bytes);
  }

  public static void addTemplatedRequest(
      WireWriter batch, int tag, int templateIndex, byte[] templatedRequest) {
    batch.beginMessage(
        ENTRIES,
        CodedOutputStream.computeUInt32Size(TAG, tag)
            + CodedOutputStream.computeUInt32Size(TEMPLATE_INDEX, templateIndex)
            + CodedOutputStream.computeByteArraySize(TEMPLATED_PAYLOAD, templatedRequest));
    batch.writeVarint(TAG, tag);
    batch.writeVarint(TEMPLATE_INDEX, templateIndex);
    batch.writeBytes(TEMPLATED_PAYLOAD, templatedRequest);
  }

  /** Like {@link #addCommit}, for a templated request. */
  public static void addCommittedTag(WireWriter batch, long tag) {
    batch.writeVarint(Proto.ReplyBatch.COMMITTED_TAGS_FIELD_NUMBER, tag);
  }

  public static void addTickChange(WireWriter batch, boolean isTicked) {
    batch.writeOptionalBoolean(Proto.RequestBatch.IS_TICKED_FIELD_NUMBER, isTicked);
  }

  public static void addReply(WireWriter batch, long tag, Reply reply) {
    int start = beginEntry(batch, tag);
    int replyStart = batch.beginMessage(PAYLOAD);
    ReplyWire.write(batch, reply);
    batch.endMessage(replyStart);
    batch.endMessage(start);
  }

  /** Adds the first reply to a commit whose operations have no results. */
  public static void addCommit(
      WireWriter batch, long tag, @Nullable String id, int operationCount) {
    int start = beginEntry(batch, tag);
    int replyStart = batch.beginMessage(PAYLOAD);
    ReplyWire.writeCommit(batch, id, operationCount);
    batch.endMessage(replyStart);
    batch.endMessage(start);
  }

  private static int beginEntry(WireWriter batch, long tag) {
    int start = batch.beginMessage(ENTRIES);
    batch.writeVarint(TAG, tag);
    return start;
  }

  public static void addLeadership(WireWriter batch, Proto.Leadership leadership) {
    batch.writeBytes(Proto.ReplyBatch.LEADERSHIP_FIELD_NUMBER, leadership.toByteArray());
  }

  public static void addCapabilities(WireWriter batch, Proto.Capabilities capabilities) {
    batch.writeBytes(Proto.ReplyBatch.CAPABILITIES_FIELD_NUMBER, capabilities.toByteArray());
  }

  public static void addArrivingBatchNumber(WireWriter batch, long batchNumber) {
    batch.writeVarint(Proto.ReplyBatch.ARRIVING_BATCH_NUMBER_FIELD_NUMBER, batchNumber);
  }

  public static void addRequestLimit(WireWriter batch, long requestLimit) {
    batch.writeVarint(Proto.ReplyBatch.REQUEST_LIMIT_FIELD_NUMBER, requestLimit);
  }

  /**
   * Reads a batch, into {@code buffer} if it fits, and returns its size. Throws an INVALID {@link
   * TwofoldException} if the batch itself is malformed.
   */
  public static int visitRequests(InputStream message, byte[] buffer, RequestVisitor visitor) {
    Content content = readMessage(message, buffer);
    byte[] batch = content.array();
    List<RequestTemplate> templates =
        WireReader.decode(batch, 0, content.length(), StreamWire::readTemplates);
    return WireReader.decode(
        batch,
        0,
        content.length(),
        reader -> {
          for (int field; (field = reader.nextField()) != 0; ) {
            switch (field) {
              case ENTRIES -> visitRequest(reader, templates, visitor);
              case TEMPLATES -> reader.skipMessage();
              case Proto.RequestBatch.IS_TICKED_FIELD_NUMBER ->
                  visitor.onTickChange(reader.readLong() != 0);
              default -> throw reader.createUnknownFieldException("RequestBatch");
            }
          }
          return content.length();
        });
  }

  private static List<RequestTemplate> readTemplates(WireReader reader) throws IOException {
    List<RequestTemplate> templates = new ArrayList<>();
    for (int field; (field = reader.nextField()) != 0; ) {
      if (field != TEMPLATES) {
        reader.skipField();
      } else if (templates.size() < RequestTemplate.MAX_COUNT_PER_BATCH) {
        templates.add(new RequestTemplate(reader.readBytes()));
      } else {
        throw WireReader.malformed(
            "a batch has more than " + RequestTemplate.MAX_COUNT_PER_BATCH + " templates");
      }
    }
    return templates;
  }

  private static void visitRequest(
      WireReader reader, List<RequestTemplate> templates, RequestVisitor visitor)
      throws IOException {
    long tag = 0;
    int offset = 0;
    int length = 0;
    boolean isTemplated = false;
    int templateIndex = 0;
    int limit = reader.beginMessage();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case TAG -> tag = reader.readLong();
        case TEMPLATE_INDEX -> templateIndex = reader.readInt();
        case PAYLOAD, TEMPLATED_PAYLOAD -> {
          isTemplated = field == TEMPLATED_PAYLOAD;
          length = reader.skipMessage();
          offset = reader.getPosition() - length;
        }
        default -> throw reader.createUnknownFieldException("TaggedRequest");
      }
    }
    reader.endMessage(limit);
    if (isTemplated && (templateIndex < 0 || templateIndex >= templates.size())) {
      throw WireReader.malformed(
          "template_index is "
              + templateIndex
              + " in a batch of "
              + templates.size()
              + " templates");
    }
    if (isTemplated && length > RequestTemplate.MAX_REQUEST_BYTES) {
      throw WireReader.malformed(
          "templated_request exceeds " + RequestTemplate.MAX_REQUEST_BYTES + " bytes");
    }
    visitor.onRequest(
        tag, isTemplated ? templates.get(templateIndex) : null, reader.getBytes(), offset, length);
  }

  /** Returns a part of {@code buffer}, or a whole new array if the message does not fit that. */
  private static Content readMessage(InputStream message, byte[] buffer) {
    try {
      if (!(message instanceof KnownLength)) {
        byte[] inflated = message.readAllBytes(); // A compressed message.
        return new Content(inflated, inflated.length);
      }
      int length = message.available();
      byte[] bytes = length <= buffer.length ? buffer : new byte[length];
      return new Content(bytes, message.readNBytes(bytes, 0, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class StreamMarshaller implements MethodDescriptor.Marshaller<InputStream> {
    @Override
    public InputStream stream(InputStream message) {
      return message;
    }

    @Override
    public InputStream parse(InputStream message) {
      return message;
    }
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new DrainableBytes(bytes, bytes.length);
    }

    @Override
    public byte[] parse(InputStream stream) {
      return readMessage(stream, new byte[0]).array();
    }
  }
}
