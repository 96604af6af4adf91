package io.twofold.cli;

import io.twofold.backup.BackupException;
import io.twofold.cli.admin.ColdCommand;
import io.twofold.cli.admin.CollectionCommand;
import io.twofold.cli.admin.ExpiryCommand;
import io.twofold.cli.admin.FeedCommand;
import io.twofold.cli.admin.InspectCommand;
import io.twofold.cli.admin.SnapshotCommand;
import io.twofold.cli.admin.StatusCommand;
import io.twofold.cli.admin.TableCommand;
import io.twofold.cli.admin.TransactionCommand;
import io.twofold.cli.archive.ArchiveCommand;
import io.twofold.cli.security.InitCommand;
import io.twofold.cli.security.IssueCommand;
import io.twofold.cli.transfer.BackupCommand;
import io.twofold.cli.transfer.ExportCommand;
import io.twofold.cli.transfer.ImportCommand;
import io.twofold.cli.transfer.RestoreCommand;
import io.twofold.configuration.CommandException;
import io.twofold.model.TwofoldException;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.ClusterIdentityException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/twofold}. */
@Command(
    name = "twofold",
    description = "Strictly serializable transactions across a row store and a document store.",
    version = "twofold " + ProductVersions.RELEASE,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          DatabasesCommand.class,
          InitCommand.class,
          IssueCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          TransactionCommand.class,
          SnapshotCommand.class,
          ExpiryCommand.class,
          FeedCommand.class,
          TableCommand.class,
          CollectionCommand.class,
          InspectCommand.class,
          ClusterCommand.class,
          ShardCommand.class,
          BenchCommand.class,
          MergeReportsCommand.class,
          VerifyCommand.class,
          ArchiveCommand.class,
          ColdCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ExportCommand.class,
          ImportCommand.class);

  /** Ends at the last quote, because a password may contain quotes and spaces. */
  private static final Pattern QUOTED_URL_TAIL = Pattern.compile("://.*'");

  private Main() {}

  public static void main(String[] arguments) {
    StandardOutput output = StandardOutput.install();
    CommandLine commandLine = createCommandLine(arguments);
    int exitCode = commandLine.execute(arguments);
    commandLine.getOut().flush();
    Optional<IOException> failure = output.findFailure();
    failure.ifPresent(
        cause ->
            System.err.println("twofold: cannot write to standard output: " + cause.getMessage()));
    System.exit(failure.isPresent() ? Math.max(exitCode, 1) : exitCode);
  }

  /** Adds only the subcommand that {@code words} name, since reading all takes 300 ms. */
  static CommandLine createCommandLine(String... words) {
    CommandLine root = new CommandLine(new Main());
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    words.length > 0 && type.getAnnotation(Command.class).name().equals(words[0]))
            .toList();
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(root::addSubcommand);
    IParameterExceptionHandler usageHandler = root.getParameterExceptionHandler();
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeCommand)
        .setParameterExceptionHandler(
            (failure, arguments) ->
                usageHandler.handleParseException(redactUrls(failure), arguments))
        .setExecutionExceptionHandler((failure, commandLine, _) -> report(failure, commandLine));
  }

  /** The JVM decodes arguments by the locale, and replaces each invalid byte with U+FFFD. */
  private static int executeCommand(ParseResult parsed) {
    List<String> arguments = parsed.originalArgs();
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index).contains("\uFFFD")) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "Argument %d is not valid in the locale's encoding, %s. Pass it as UTF-8, and set LC_ALL to an installed UTF-8 locale."
                .formatted(index + 1, System.getProperty("native.encoding")));
      }
    }
    try {
      return new CommandLine.RunLast().execute(parsed);
    } catch (UnsatisfiedLinkError e) {
      return report(createLibraryError(e), parsed.commandSpec().commandLine());
    }
  }

  /** RocksDB and Netty's TLS extract their native libraries to the temporary directory. */
  private static CommandException createLibraryError(UnsatisfiedLinkError cause) {
    return new CommandException(
        "cannot load a native library from the temporary directory %s: %s. If that is mounted noexec, name another with -Djava.io.tmpdir=DIR in TWOFOLD_JAVA_OPTIONS"
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage()));
  }

  /** A usage error quotes the offending arguments, and a database's URL may hold a password. */
  private static ParameterException redactUrls(ParameterException failure) {
    Matcher url = QUOTED_URL_TAIL.matcher(String.valueOf(failure.getMessage()));
    return url.find()
        ? new ParameterException(failure.getCommandLine(), url.replaceAll("://...'"))
        : failure;
  }

  /**
   * Prints one line for a failure that the user can act on, and a stack trace for a validation
   * error.
   */
  private static int report(Throwable failure, CommandLine commandLine) {
    switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          report(wrapper.getCause(), commandLine);
      case CommandException _,
          ClusterIdentityException _,
          BackupException _,
          IllegalArgumentException _,
          TwofoldException _ ->
          commandLine.getErr().println("twofold: " + failure.getMessage());
      case IOException _ -> commandLine.getErr().println("twofold: " + failure);
      case UncheckedIOException _ ->
          commandLine
              .getErr()
              .println("twofold: " + failure.getMessage() + ": " + failure.getCause());
      default -> failure.printStackTrace(commandLine.getErr());
    }
    return 1;
  }
}
