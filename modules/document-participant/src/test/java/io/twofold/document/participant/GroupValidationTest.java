package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Patch;
import io.twofold.document.store.PatchValidator;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.MemberIndex;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Write groups on a store that cannot hold every document. Each operation is one member. */
final class GroupValidationTest extends ParticipantFixture {
  private static final String UNSTORABLE_JSON = "\"unstorable\"";

  /** Validates the result of a patch to an absent document. */
  private static final class ValidatingStore extends MemoryDocumentStore implements PatchValidator {
    @Override
    public void validatePatch(
        ByteKey key,
        long version,
        Patch patch,
        BooleanSupplier isNeeded,
        Consumer<Violation> callback) {
      JsonTree tree = new JsonTree(null);
      patch.decodeEdits().forEach(tree::apply);
      byte[] body = tree.read("");
      callback.accept(
          body != null && new String(body, UTF_8).contains(UNSTORABLE_JSON)
              ? new Violation(
                  new EditException(ErrorCode.TYPE_MISMATCH, "the body is unstorable"),
                  patch.editCount() - 1)
              : null);
    }

    @Override
    public void validateGroupPatch(
        ByteKey key,
        long version,
        Patch patch,
        BooleanSupplier isNeeded,
        Consumer<Violation> callback) {
      List<Violation> results = new ArrayList<>();
      for (int editCount = 1; editCount <= patch.editCount(); editCount++) {
        Patch prefix = Patch.of(patch.decodeEdits().subList(0, editCount));
        validatePatch(key, version, prefix, isNeeded, results::add);
      }
      callback.accept(results.stream().filter(Objects::nonNull).findFirst().orElse(null));
    }
  }

  GroupValidationTest() {
    super(new ValidatingStore());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unstorableWriteIsRejectedAlthoughALaterMemberDiscardsIt(boolean isDelete) {
    Executed vote =
        prepareGroup(
            put("a", "[]"),
            append("a", UNSTORABLE_JSON),
            put("b", "1"),
            isDelete ? new Operation.DocumentDelete(TRIPS, "a") : put("a", "2"),
            put("a", "3"));

    assertThat(vote.rejection()).isNotNull();
    assertThat(MemberIndex.decodeMember(vote.rejection().operationIndex())).isOne();
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void storableReplacementsCommitTogether() {
    Executed vote =
        prepareGroup(put("a", "[1]"), put("a", "[2]"), put("a", "[3]"), append("a", "4"));

    assertThat(vote.rejection()).isNull();
    commit(vote);
    assertThat(readBody("a")).isEqualTo("[3,4]");
  }

  @Test
  void unstorableResultIsRejectedAlthoughALaterMemberEditsIt() {
    Executed vote =
        prepareGroup(
            put("a", "{\"v\":" + UNSTORABLE_JSON + "}"),
            new Operation.DocumentUnset(TRIPS, "a", "/v"));

    assertSoftly(softly -> softly.assertThat(vote.rejection()).isNotNull());
  }

  @Test
  void unstorableWriteIsRejectedWithAConditionOrAnExpression() {
    for (Operation.DocumentOperation write :
        List.of(
            new Operation.DocumentConditionalWrite(
                put("a", UNSTORABLE_JSON), Map.of(), "document == null"),
            new Operation.DocumentExpressionSet(
                TRIPS, "b", "/v", "'unstor' + 'able'", true, Map.of(), null))) {
      Executed vote = prepare(put("valid", "1"), write);
      assertThat(vote.rejection())
          .extracting(TransactionError::code, TransactionError::operationIndex)
          .containsExactly(ErrorCode.TYPE_MISMATCH, 1);
      send(new ParticipantRequest.Abort(vote.attempt()));

      vote = prepareGroup(put("valid", "1"), write, put(write.key(), "2"));
      assertThat(MemberIndex.decodeMember(vote.rejection().operationIndex())).isOne();
      send(new ParticipantRequest.Abort(vote.attempt()));
    }
    assertThat(store.countIntents()).isZero();
  }

  private Executed prepareGroup(Operation.DocumentOperation... members) {
    return call(createGroupRequest(members), Executed.class);
  }
}
