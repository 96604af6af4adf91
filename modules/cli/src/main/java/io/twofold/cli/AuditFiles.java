package io.twofold.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import io.twofold.server.access.AuditLog;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Directs the {@link AuditLog} to rotating files in a node's data directory. */
final class AuditFiles {
  private static final String DIRECTORY_NAME = "audit";
  private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("16MB");
  private static final int OLD_FILE_COUNT = 3;

  private AuditFiles() {}

  static void openFiles(Path dataDirectory) {
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    openFile(AuditLog.CALL_LOGGER_NAME, directory.resolve("calls.jsonl"));
    openFile(AuditLog.REFUSAL_LOGGER_NAME, directory.resolve("refusals.jsonl"));
  }

  private static void openFile(String loggerName, Path file) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%msg%n");
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.start();

    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setContext(context);
    appender.setName(loggerName);
    appender.setFile(file.toString());
    appender.setEncoder(encoder);

    FixedWindowRollingPolicy rotation = new FixedWindowRollingPolicy();
    rotation.setContext(context);
    rotation.setParent(appender);
    // The pattern's syntax gives a meaning to these characters of a path.
    rotation.setFileNamePattern(file.toString().replaceAll("[%()\\\\]", "\\\\$0") + ".%i");
    rotation.setMaxIndex(OLD_FILE_COUNT);
    rotation.start();
    SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
    trigger.setContext(context);
    trigger.setMaxFileSize(MAX_FILE_SIZE);
    trigger.start();
    appender.setRollingPolicy(rotation);
    appender.setTriggeringPolicy(trigger);

    Logger logger = context.getLogger(loggerName);
    logger.detachAndStopAllAppenders();
    appender.start();
    logger.setLevel(Level.INFO);
    // On a volume without space for the file, the entries go to standard error.
    logger.setAdditive(!appender.isStarted());
    logger.addAppender(appender);
  }
}
