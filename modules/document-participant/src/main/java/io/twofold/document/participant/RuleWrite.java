package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.api.wire.FeedWire;
import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonValidator;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.expression.BoundExpression;
import io.twofold.transaction.expression.EvaluationException;
import io.twofold.transaction.expression.Evaluator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A write with a condition or an expression. It reads its document under an exclusive lock, and
 * then runs as a plain write (R100).
 */
record RuleWrite(ByteKey key, @Nullable BoundExpression condition, Change change)
    implements DocumentCommand {
  private static final long BASE_EXAMINED_BYTES = 2 << 20;
  private static final long EXAMINED_BYTES_PER_INPUT_BYTE = 8;

  sealed interface Change {}

  /** An encoded {@link DocumentCommand#WRITE}. */
  record PlainChange(byte[] command) implements Change {}

  /**
   * Sets {@code path} to the value of {@code expression}.
   *
   * @param feedNames the collection and the key, if the write is reported for the feed (R101)
   */
  record ComputedChange(
      BoundExpression expression,
      Precondition precondition,
      String path,
      @Nullable FeedNames feedNames)
      implements Change {}

  record FeedNames(String collection, String key) {}

  /** The result of {@link #evaluateRules}. */
  sealed interface Resolution {}

  /** A plain write command, and its form for the feed or an empty array. */
  record Accepted(byte[] command, byte[] feedWrite) implements Resolution {}

  record Rejected(ErrorCode code, String predicate) implements Resolution {}

  /** Decodes what follows the key. */
  static RuleWrite decode(ByteKey key, ByteReader reader) {
    BoundExpression condition = reader.readOptional(BoundExpression::decode);
    BoundExpression expression = reader.readOptional(BoundExpression::decode);
    return new RuleWrite(
        key,
        condition,
        expression == null
            ? new PlainChange(reader.readBytes(reader.remaining()))
            : new ComputedChange(
                expression,
                reader.readEnum(Precondition.values()),
                reader.readString(),
                reader.readOptional(
                    input -> new FeedNames(input.readString(), input.readString()))));
  }

  @Override
  public String path() {
    return "";
  }

  @Override
  public boolean isExclusive() {
    return true;
  }

  /** Locks and reads the document, and evaluates the rules, on a worker if the input is large. */
  void resolveWrite(
      DocumentBranch branch, int commandBytes, BiConsumer<DocumentHold, Resolution> callback) {
    DocumentRead.Callback onRead =
        (hold, body) -> {
          int inputBytes = commandBytes + (body == null ? 0 : body.length);
          DocumentScope scope =
              new DocumentScope(body, ValueMapping.of(branch.participant.store()));
          Evaluator evaluator =
              new Evaluator(
                  scope, BASE_EXAMINED_BYTES + EXAMINED_BYTES_PER_INPUT_BYTE * inputBytes);
          branch
              .participant
              .access()
              .examineValue(
                  branch,
                  inputBytes,
                  () -> evaluateRules(evaluator, scope, body != null),
                  resolution -> {
                    branch.addExaminedBytes(inputBytes + evaluator.getExaminedBytes());
                    callback.accept(hold, resolution);
                  });
        };
    new DocumentRead(branch, key, path(), isExclusive(), onRead).run();
  }

  private Resolution evaluateRules(Evaluator evaluator, DocumentScope scope, boolean exists) {
    Precondition precondition =
        switch (change) {
          case PlainChange(byte[] command) ->
              new CommandView().wrap(ByteSlice.of(command)).getPrecondition();
          case ComputedChange computed -> computed.precondition;
        };
    if (precondition == Precondition.PRESENT && !exists) {
      return new Rejected(ErrorCode.NOT_FOUND, "does not exist");
    }
    try {
      evaluator.requireCondition(condition);
      return switch (change) {
        case PlainChange(byte[] command) -> new Accepted(command, CommandResults.EMPTY);
        case ComputedChange computed -> computeWrite(computed, evaluator, scope);
      };
    } catch (EvaluationException e) {
      return new Rejected(e.getCode(), "cannot be changed: " + e.getMessage());
    }
  }

  private Accepted computeWrite(ComputedChange computed, Evaluator evaluator, DocumentScope scope)
      throws EvaluationException {
    Object result = evaluator.evaluateExpression(computed.expression);
    if (result instanceof Value.Int64
        || result instanceof Value.Decimal
        || result instanceof Value.Timestamp) {
      evaluator.visitResultReferences(computed.expression, scope::addResultOperand);
      scope.setResultPointer(computed.path);
    }
    byte[] value = scope.encodeOperand(result);
    try {
      JsonValidator.validate(
          value, 0, value.length, JsonPointers.validate(computed.path), new ByteWriter());
    } catch (TwofoldException e) {
      // The text is valid JSON, so only its size or its depth can be at fault.
      throw new EvaluationException(ErrorCode.TOO_LARGE, e.getError().message());
    }
    ByteWriter command = new ByteWriter().writeByte(WRITE).writeBytes(key.bytes());
    new Edit.Assign(computed.path, value).encode(command.writeEnum(computed.precondition));
    FeedNames names = computed.feedNames;
    if (names == null) {
      return new Accepted(command.toByteArray(), CommandResults.EMPTY);
    }
    Operation write =
        new Operation.DocumentSet(
            names.collection,
            names.key,
            computed.path,
            new String(value, UTF_8),
            computed.precondition == Precondition.NONE);
    return new Accepted(command.toByteArray(), FeedWire.encodeOperations(List.of(write)));
  }
}
