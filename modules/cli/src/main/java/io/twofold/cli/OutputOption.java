package io.twofold.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.Map;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the printing of a command's result in either form. */
@SuppressWarnings("NullAway.Init")
public final class OutputOption {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Spec private CommandSpec command;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  /** Prints fields as one JSON object, or else one to a line. */
  public void print(Map<String, ?> fields) {
    if (isJson) {
      printLine(MAPPER.valueToTree(fields).toString());
    } else {
      fields.forEach((name, value) -> printLine("%-36s %s".formatted(name, value)));
    }
  }

  /** Flushes the output, and returns whether its reader has gone. */
  public boolean isClosed() {
    return command.commandLine().getOut().checkError() || System.out.checkError();
  }

  public void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
