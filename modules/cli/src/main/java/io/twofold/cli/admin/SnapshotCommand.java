package io.twofold.cli.admin;

import io.twofold.api.Requests;
import io.twofold.configuration.CommandException;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.server.json.ReplyJson;
import io.twofold.server.json.RequestJson;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold snapshot}. */
@Command(name = "snapshot", description = "Read both stores at one moment, without locks.")
public final class SnapshotCommand {
  @Command(name = "open", description = "Open a snapshot and print its name.")
  int openSnapshot(
      @Option(
              names = "--lease-ms",
              paramLabel = "MS",
              description = "The longest pause between reads. Default: 60000.")
          int leaseMs,
      @Mixin AdminOptions options) {
    Reply reply = options.call(client -> client.submit(new Request.OpenSnapshot(leaseMs)));
    if (reply.handle() == null) {
      TransactionCommand.printReply(options, reply);
      return 1;
    }
    options.print(ReplyJson.encodeSnapshot(reply), reply.handle());
    return 0;
  }

  @Command(name = "read", description = "Run reads on a snapshot. Exits with 1 if they fail.")
  int readSnapshot(
      @Parameters(paramLabel = "SNAPSHOT", description = "What 'snapshot open' printed.")
          String snapshot,
      @Parameters(
              paramLabel = "FILE",
              description = "A JSON object with \"operations\", or - for standard input.")
          String fileName,
      @Mixin AdminOptions options)
      throws IOException {
    if (!(RequestJson.readOneShot(AdminOptions.readJson(fileName))
        instanceof Request.OneShot body)) {
      throw new CommandException(
          fileName + " names a snapshot itself; run it with 'twofold transaction run'");
    }
    return submitAndPrint(
        options,
        Requests.createTransaction(
            body.id(), snapshot, body.operations(), body.timeoutMs(), body.priority()));
  }

  @Command(name = "close", description = "Free a snapshot.")
  int closeSnapshot(
      @Parameters(paramLabel = "SNAPSHOT", description = "What 'snapshot open' printed.")
          String snapshot,
      @Mixin AdminOptions options) {
    return submitAndPrint(options, new Request.CloseSnapshot(snapshot));
  }

  private static int submitAndPrint(AdminOptions options, Request request) {
    Reply reply = options.call(client -> client.submit(request));
    TransactionCommand.printReply(options, reply);
    return reply.isCommitted() ? 0 : 1;
  }
}
