package io.twofold.configuration.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Priority;
import io.twofold.model.StoreName;
import io.twofold.server.access.Permission;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenRecordTest {
  /** Release 0.6.0 refuses the whole file for a line that does not match this. */
  private static final String LINE_OF_0_6_0 =
      "(read|write|admin) ([0-9a-f]{64}) (\\S+)((?: (?:table|collection):\\S+)*+)";

  @Test
  void lineWithIdPrefixesIsReadBackAndSuitsThePreviousRelease() {
    TokenRecord token =
        new TokenRecord(
            Permission.WRITE,
            "0".repeat(64),
            "billing",
            List.of(StoreName.ofTable("ids"), StoreName.ofCollection("trips")),
            List.of("billing/", "a=b:"),
            Priority.NORMAL);

    assertThat(token.formatLine()).matches(LINE_OF_0_6_0);
    assertThat(TokenRecord.parseLine(token.formatLine())).contains(token);
  }

  @Test
  void backgroundPriorityIsReadBackAndReachesTheCaller() {
    for (List<StoreName> stores : List.of(List.<StoreName>of(), List.of(StoreName.ofTable("a")))) {
      TokenRecord token =
          new TokenRecord(
              Permission.WRITE, "0".repeat(64), "job", stores, List.of(), Priority.BACKGROUND);

      assertThat(TokenRecord.parseLine(token.formatLine())).contains(token);
      assertThat(token.toCaller(List.of(token)).priority()).isEqualTo(Priority.BACKGROUND);
    }
  }
}
