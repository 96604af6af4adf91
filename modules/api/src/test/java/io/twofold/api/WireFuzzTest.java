package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ReplyWire;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.TemplateEncoder;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Mutates encoded requests. {@code -Dfuzz.iterations=N} tries more of them. */
final class WireFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 2_000);
  private static final Map<String, Value> KEY = Map.of("id", Value.of(Long.MIN_VALUE));
  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation.RowPut("t", KEY, Map.of("time", Value.of(Instant.MAX))),
          new Operation.RowScan(
              "t", KEY, Map.of("f", Value.of(0.5)), Map.of("b", Value.of(new byte[2])), 9, "AQ"),
          new Operation.RowCheck("t", KEY, true, Map.of("n", Value.NULL), KEY, KEY),
          new Operation.DocumentAppend("c", "😀", "/a", "[1]", true),
          new Operation.DocumentCheck("c", "k", "", false, "1", 2));

  private final Random random = new Random(1);
  private int acceptedCount;

  @Test
  void acceptsOnlyRequestsThatProtobufReadsAlike() {
    for (int i = 0; i < ITERATION_COUNT; i++) {
      byte[] bytes = mutateBytes(encodeRandomRequest());
      checkRequest(bytes, 0, bytes.length);
    }
    assertThat(acceptedCount).isBetween(ITERATION_COUNT / 100, ITERATION_COUNT / 2);
  }

  @Test
  void refusesDamagedBatchesAsInvalid() {
    for (int i = 0; i < ITERATION_COUNT; i++) {
      WireWriter batch = new WireWriter(1);
      StreamWire.addRequest(batch, random.nextLong(), encodeRandomRequest());
      StreamWire.addRequest(batch, i, encodeRandomRequest());
      try {
        StreamWire.visitRequests(
            new ByteArrayInputStream(mutateBytes(batch.toByteArray())),
            new byte[0],
            (tag, template, bytes, offset, length) -> checkRequest(bytes, offset, length));
      } catch (TwofoldException e) {
        assertThat(e.getStatus()).isEqualTo(Status.INVALID);
      }
    }
    assertThat(acceptedCount).isPositive();
  }

  @Test
  void damagedTemplatedRequestIsInvalidOrMeansItsExpansion() {
    List<Operation> operations =
        OPERATIONS.stream().filter(operation -> !(operation instanceof Operation.RowScan)).toList();
    TemplateEncoder.Encoding encoding =
        TemplateEncoder.tryEncode(new Request.OneShot("id", operations, 300), false);
    WireWriter batch = new WireWriter(1);
    StreamWire.addTemplatedRequest(batch, 1, 0, encoding.request());
    StreamWire.addTemplate(batch, encoding.template());
    for (int i = 0; i < 5 * ITERATION_COUNT; i++) {
      try {
        StreamWire.visitRequests(
            new ByteArrayInputStream(mutateBytes(batch.toByteArray())),
            new byte[0],
            (tag, template, bytes, offset, length) ->
                checkTemplatedRequest(
                    template, Arrays.copyOfRange(bytes, offset, offset + length)));
      } catch (TwofoldException e) {
        assertThat(e.getStatus()).isEqualTo(Status.INVALID);
      }
    }
    assertThat(acceptedCount).isGreaterThan(ITERATION_COUNT / 10);
  }

  private void checkTemplatedRequest(RequestTemplate template, byte[] bytes) {
    Request request = RequestView.open(bytes, template).toRequest();
    if (template != null) {
      acceptedCount++;
      assertThatCode(
              () ->
                  assertThat(RequestView.open(template.expand(bytes)).toRequest())
                      .isEqualTo(request))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void errorThatQuotesLongTextFitsAReplyAndRoundTrips() {
    for (String prefix : List.of("", "x", "\ud800")) {
      Reply reply =
          Reply.ofError(
              null,
              Status.INVALID,
              new TransactionError(ErrorCode.UNKNOWN_TABLE, prefix + "😀".repeat(100_000)));

      byte[] encoded = ReplyWire.encode(reply);

      assertThat(encoded.length).isLessThan(32 << 10);
      assertThat(ReplyWire.decode(encoded)).isEqualTo(reply);
    }
  }

  private void checkRequest(byte[] bytes, int offset, int length) {
    Request request;
    try {
      request = RequestView.open(Arrays.copyOfRange(bytes, offset, offset + length)).toRequest();
    } catch (TwofoldException e) {
      assertThat(e.getStatus()).isEqualTo(Status.INVALID);
      return;
    }
    acceptedCount++;
    try {
      byte[] normalized = Proto.Request.parser().parseFrom(bytes, offset, length).toByteArray();
      assertThat(RequestView.open(normalized).toRequest()).isEqualTo(request);
    } catch (IOException e) {
      throw new AssertionError("protobuf refuses the encoding of " + request, e);
    }
  }

  private byte[] encodeRandomRequest() {
    List<Operation> operations = OPERATIONS.subList(random.nextInt(5), OPERATIONS.size());
    List<Request> requests =
        List.of(
            new Request.OneShot("id", operations, 300),
            new Request.Execute("0.1.1.", 1, operations, 0),
            new Request.Begin("id", 1, "description"));
    return RequestWire.encode(requests.get(random.nextInt(requests.size())));
  }

  private byte[] mutateBytes(byte[] original) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(bytes.length);
      switch (random.nextInt(8)) {
        case 0 -> bytes = Arrays.copyOf(bytes, index + 1);
        case 1 -> Arrays.fill(bytes, index, Math.min(bytes.length, index + 4), (byte) 0xFF);
        case 2, 3 -> bytes[index] = (byte) random.nextInt();
        default -> bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(8)));
      }
    }
    return bytes;
  }
}
