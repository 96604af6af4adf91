package io.twofold.api.wire;

import io.twofold.api.ComputedList;
import io.twofold.api.v1.Proto;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.IntStream;

/** The messages of unary transaction calls. Their generated classes take ten times the memory. */
public final class UnaryWire {
  private UnaryWire() {}

  /** Returns each transaction of a {@code TransactBatchRequest} as an encoded {@code Request}. */
  public static List<byte[]> splitBatch(byte[] batch) {
    int[] offsets = WireReader.decode(batch, UnaryWire::findTransactions);
    return new ComputedList<>(
        offsets.length / 2,
        index -> {
          int length = offsets[2 * index + 1] - offsets[2 * index];
          WireWriter writer = new WireWriter(length + 32);
          writer.beginMessage(Proto.Request.TRANSACT_FIELD_NUMBER, length);
          writer.writeFields(batch, offsets[2 * index], length);
          return writer.toByteArray();
        });
  }

  /** {@code resultBytes} is the estimated size of the encoded results. */
  public static InputStream encodeReply(Reply reply, long resultBytes) {
    WireWriter writer = new WireWriter(128);
    writer.reserveForResults(resultBytes);
    ReplyWire.write(writer, reply);
    return writer.toStream();
  }

  public static InputStream encodeBatchReply(List<Reply> replies) {
    WireWriter writer = new WireWriter(1024);
    for (Reply reply : replies) {
      int start = writer.beginMessage(Proto.TransactBatchReply.REPLIES_FIELD_NUMBER);
      ReplyWire.write(writer, reply);
      writer.endMessage(start);
    }
    return writer.toStream();
  }

  /** Returns the start and the end of each transaction. */
  private static int[] findTransactions(WireReader reader) throws IOException {
    IntStream.Builder offsets = IntStream.builder();
    int transactionCount = 0;
    for (int field; (field = reader.nextField()) != 0; transactionCount++) {
      if (field != Proto.TransactBatchRequest.TRANSACTIONS_FIELD_NUMBER) {
        throw reader.createUnknownFieldException("TransactBatchRequest");
      }
      int length = reader.skipMessage();
      if (transactionCount < Limits.MAX_BATCH_TRANSACTIONS) {
        offsets.add(reader.getPosition() - length).add(reader.getPosition());
      }
    }
    Limits.requireBatchSize(transactionCount);
    return offsets.build().toArray();
  }
}
