package io.twofold.server.grpc;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Reads the message of a unary call as the bytes of a {@code Request}, without parsing it on the
 * I/O thread.
 *
 * @param fieldNumber the field of {@code Request} that holds the message
 */
record RequestMarshaller(int fieldNumber) implements MethodDescriptor.Marshaller<byte[]> {
  @Override
  public byte[] parse(InputStream message) {
    try {
      // Only a compressed message has no known length.
      InputStream content =
          message instanceof KnownLength
              ? message
              : new ByteArrayInputStream(message.readAllBytes());
      int length = content.available();
      int headerBytes =
          CodedOutputStream.computeTagSize(fieldNumber)
              + CodedOutputStream.computeUInt32SizeNoTag(length);
      byte[] request = new byte[headerBytes + length];
      CodedOutputStream header = CodedOutputStream.newInstance(request);
      header.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      header.writeUInt32NoTag(length);
      content.readNBytes(request, headerBytes, length);
      return request;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public InputStream stream(byte[] request) {
    throw new UnsupportedOperationException("a server sends no request");
  }
}
