package io.twofold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.server.json.FeedJson;
import io.twofold.server.json.JsonOutput;
import io.twofold.server.json.SchemaJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold feed}. */
@Command(name = "feed", description = "Follow the committed transactions.")
public final class FeedCommand {
  private static final int POLL_INTERVAL_MS = 50;

  @Command(name = "enable", description = "Start the feed, and print its oldest cursor.")
  void enableFeed(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (TwofoldClient client = cluster.connect()) {
      String cursor = client.getFeed().enable();
      if (output.isJson()) {
        output.print(Map.of("cursor", cursor));
      } else {
        output.printLine(cursor);
      }
    }
  }

  @Command(name = "disable", description = "End the feed, and delete its transactions.")
  void disableFeed(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (TwofoldClient client = cluster.connect()) {
      client.getFeed().disable();
      output.print(Map.of("feed", "disabled"));
    }
  }

  @Command(name = "tail", description = "Print one transaction or schema change on each line.")
  void tailFeed(
      @Option(
              names = "--cursor",
              paramLabel = "CURSOR",
              description = "Where to start. Default: after the latest commit.")
          @Nullable String start,
      @Option(names = "--no-follow", description = "Exit at the end of the feed.")
          boolean exitsAtEnd,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (TwofoldClient client = cluster.connect()) {
      String cursor = start != null ? start : client.getFeed().findLatestCursor();
      if (cursor == null) {
        throw new CommandException("the feed is disabled; run 'twofold feed enable'");
      }
      while (!output.isClosed()) {
        Result.Feed page = readPage(client, cursor);
        printPage(page, output);
        cursor = page.cursor();
        if (page.transactions().isEmpty()) {
          if (exitsAtEnd) {
            return;
          }
          Thread.sleep(POLL_INTERVAL_MS);
        }
      }
    }
  }

  private static Result.Feed readPage(TwofoldClient client, String cursor) {
    try {
      return client.getFeed().read(cursor, Limits.MAX_FEED_PAGE_TRANSACTIONS);
    } catch (TwofoldException e) {
      throw e.getStatus() == Status.RETRY
          ? new CommandException(e.getMessage() + "; continue with --cursor " + cursor, e)
          : e;
    }
  }

  private static void printPage(Result.Feed page, OutputOption output) {
    List<String> lines = new ArrayList<>();
    for (FeedTransaction transaction : page.transactions()) {
      boolean isLast = lines.size() == page.transactions().size() - 1;
      lines.add(
          output.isJson()
              ? formatJson(FeedJson.encodeTransaction(transaction, isLast ? page.cursor() : null))
              : formatText(transaction));
    }
    if (!lines.isEmpty()) {
      output.printLine(String.join(System.lineSeparator(), lines));
    }
  }

  private static String formatText(FeedTransaction transaction) {
    return transaction.commitTime()
        + " "
        + formatJson(json -> json.writeString(transaction.id()))
        + " "
        + Stream.concat(
                Stream.ofNullable(transaction.schemaChange()).map(SchemaJson::encodeChange),
                transaction.operations().stream().map(FeedJson::encodeWrite))
            .map(FeedCommand::formatJson)
            .collect(Collectors.joining(" "));
  }

  private static String formatJson(JsonOutput json) {
    return new String(json.toBytes(), UTF_8).strip();
  }
}
