package io.twofold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.configuration.CommandException;
import io.twofold.model.Inspection;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.server.json.ReplyJson;
import io.twofold.server.json.RequestJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code twofold transaction}. */
@Command(name = "transaction", description = "Run a transaction, or look up or force its outcome.")
public final class TransactionCommand {
  private static final Set<Status> OUTCOMES =
      Set.of(Status.COMMITTED, Status.ABORTED, Status.EXPIRED, Status.UNDECIDED);

  @Command(name = "run", description = "Run a transaction. Exits with 1 unless it commits.")
  int runTransaction(
      @Parameters(
              paramLabel = "FILE",
              description = "The body of POST /v1/transactions, or - for standard input.")
          String fileName,
      @Mixin AdminOptions options)
      throws IOException {
    Request request = RequestJson.readOneShot(AdminOptions.readJson(fileName));
    Reply reply = options.call(client -> client.submit(request));
    printReply(options, reply);
    return reply.isCommitted() ? 0 : 1;
  }

  @Command(name = "outcome", description = "Show an id's outcome. Changes nothing.")
  int printOutcome(
      @Parameters(paramLabel = "ID", description = "The transaction id.") String id,
      @Mixin AdminOptions options) {
    return queryOutcome(options, new Request.GetOutcome(id));
  }

  @Command(
      name = "resolve",
      description = "Show an id's final outcome, and abort the id for good if it has none.")
  int resolveOutcome(
      @Parameters(paramLabel = "ID", description = "The transaction id.") String id,
      @Mixin AdminOptions options) {
    return queryOutcome(options, new Request.Resolve(id));
  }

  @Command(
      name = "forget-results",
      description =
          "Delete the values that a resend of an id would return. The id keeps its outcome.")
  void forgetResults(
      @Parameters(paramLabel = "ID", description = "The transaction id.") String id,
      @Mixin AdminOptions options) {
    String text =
        options.call(
            client ->
                client.forgetResults(id).thenApply(_ -> "id " + id + " has no stored results"));
    options.print(ReplyJson.encodeId(id), TextTable.escape(text));
  }

  @Command(
      name = "abort",
      description =
          "Abort an undecided transaction, which frees its locks and makes ABORTED its id's outcome.")
  int abortAttempt(
      @Parameters(
              paramLabel = "ATTEMPT",
              description = "An attempt as 'twofold inspect' shows it, such as 2.1.907.")
          String attempt,
      @Mixin AdminOptions options) {
    Reply reply =
        options.call(
            client ->
                client
                    .inspect()
                    .thenCompose(
                        inspection -> client.submit(createAbortRequest(inspection, attempt))));
    printReply(options, reply);
    return reply.status() == Status.ABORTED ? 0 : 1;
  }

  private static Request createAbortRequest(Inspection inspection, String attempt) {
    Inspection.OpenTransaction transaction =
        inspection
            .findTransaction(attempt)
            .orElseThrow(
                () ->
                    new CommandException(
                        "attempt "
                            + attempt
                            + " has ended or is not listed by 'twofold inspect transactions'; to abort by id, use 'twofold transaction resolve'"));
    if (transaction.state() == Inspection.State.COMMITTING) {
      throw new CommandException(
          "attempt "
              + attempt
              + " has committed, and waits only for "
              + String.join(", ", transaction.awaitedShards()));
    }
    // The handle of a transaction without an id is its attempt and an empty id.
    return transaction.id() != null
        ? new Request.Resolve(transaction.id())
        : new Request.Rollback(attempt + ".");
  }

  private static int queryOutcome(AdminOptions options, Request request) {
    Reply reply = options.call(client -> client.submit(request));
    printReply(options, reply);
    return OUTCOMES.contains(reply.status()) ? 0 : 1;
  }

  static void printReply(AdminOptions options, Reply reply) {
    List<String> lines = new ArrayList<>();
    lines.add(
        reply.status()
            + (reply.id() == null ? "" : " " + reply.id())
            + (reply.commitTime() == null ? "" : " at " + reply.commitTime())
            + (reply.duplicate() ? " (decided earlier)" : ""));
    TransactionError error = reply.error();
    if (error != null) {
      String position =
          error.operationIndex() == TransactionError.NO_OPERATION
              ? ""
              : " in operation " + error.operationIndex();
      lines.add(error.code() + position + ": " + error.message());
    }
    for (int index = 0; index < reply.results().size(); index++) {
      Result result = reply.results().get(index);
      lines.add(index + ": " + new String(ReplyJson.encodeResult(result).toBytes(), UTF_8).strip());
    }
    options.print(
        ReplyJson.encodeReply(reply),
        lines.stream().map(TextTable::escape).collect(Collectors.joining("\n")));
  }
}
