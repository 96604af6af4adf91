package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.replication.external.LeaseHolder;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalLeaseHolderTest {
  @Test
  void holderInARealDirectoryOutlastsAReboot(@TempDir Path directory) throws IOException {
    String holder = LocalLeaseHolder.describeHolder(directory);

    assertThat(LeaseHolder.haveSameDirectory(holder, holder + "-rebooted")).isTrue();
  }
}
