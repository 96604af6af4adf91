package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.server.access.AuditLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  @TempDir Path directory;
  private Instant now = Instant.EPOCH;

  @Test
  void floodOfRefusalsIsCountedAndHidesNoOtherToken() throws IOException {
    AuditFiles.openFiles(directory);
    AuditLog log = new AuditLog(() -> now, Duration.ZERO, Runnable::run, Runnable::run);
    TwofoldException refusal =
        TwofoldException.invalid(ErrorCode.UNAUTHENTICATED, "x".repeat(1 << 20));
    AuditLog.Origin anonymous = new AuditLog.Origin(null, "address");

    for (int index = 0; index < 10_000; index++) {
      log.recordRefusal(anonymous, refusal);
    }
    log.recordRefusal(new AuditLog.Origin("telemetry", "address"), refusal);
    now = now.plusSeconds(1);
    log.recordRefusal(anonymous, refusal);

    List<String> lines = Files.readAllLines(directory.resolve("audit/refusals.jsonl"));
    assertThat(lines).hasSize(22).allSatisfy(line -> assertThat(line).hasSizeLessThan(2_200));
    assertThat(lines.get(20)).contains("\"token\":\"telemetry\"");
    assertThat(lines.getLast()).contains("\"omitted_count\":9980");
  }
}
