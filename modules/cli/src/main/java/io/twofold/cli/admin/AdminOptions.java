package io.twofold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Limits;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.JsonOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** The options that every command here shares, and the calls and printing that follow from them. */
@SuppressWarnings("NullAway.Init")
final class AdminOptions {
  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;

  /** Connects, makes one call and waits for its result. */
  <T> T call(Function<TwofoldClient, CompletableFuture<T>> call) {
    try (TwofoldClient client = cluster.connect()) {
      return client.await(call.apply(client));
    }
  }

  void print(JsonOutput json, String text) {
    output.printLine(output.isJson() ? new String(json.toBytes(), UTF_8).strip() : text);
  }

  /** Parses a file, or standard input for {@code -}. */
  static JsonInput readJson(String fileName) throws IOException {
    boolean isStandardInput = fileName.equals("-");
    try (InputStream input =
        isStandardInput ? System.in : Files.newInputStream(Path.of(fileName))) {
      byte[] bytes = input.readNBytes(Limits.MAX_REQUEST_BYTES + 1);
      if (bytes.length > Limits.MAX_REQUEST_BYTES) {
        throw new CommandException(
            "the input is over the limit of " + Limits.MAX_REQUEST_BYTES + " bytes");
      }
      return JsonInput.parse(isStandardInput ? "standard input" : fileName, bytes);
    } catch (NoSuchFileException e) {
      throw new CommandException("file " + fileName + " does not exist", e);
    }
  }
}
