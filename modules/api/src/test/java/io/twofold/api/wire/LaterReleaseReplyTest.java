package io.twofold.api.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import org.junit.jupiter.api.Test;

class LaterReleaseReplyTest {
  @Test
  void unknownStatusAndCodeAreDecoded() {
    Reply reply =
        ReplyWire.decode(
            Proto.Reply.newBuilder()
                .setStatusValue(99)
                .setError(Proto.Error.newBuilder().setCode("NEW_CODE").setMessage("text"))
                .build()
                .toByteArray());

    assertThat(reply.status()).isEqualTo(Status.UNKNOWN);
    assertThat(reply.error())
        .isEqualTo(new TransactionError(ErrorCode.UNRECOGNIZED, "NEW_CODE: text"));
  }
}
