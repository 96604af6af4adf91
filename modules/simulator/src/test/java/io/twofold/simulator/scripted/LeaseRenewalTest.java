package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Each call of an interactive transaction restarts its lease. */
final class LeaseRenewalTest extends ScriptedCluster {
  @Test
  @ExpectedToFail(
      value = "a step that the gateway cannot bind does not renew the lease",
      withExceptions = MultipleFailuresError.class)
  void stepWithAnUnknownCollectionRenewsTheLease() {
    startCluster(StoreKind.ROWS);
    String handle = call(new Request.Begin(ID, 2_000, null)).handle();
    world.runFor(1_500);
    Operation invalid = new Operation.DocumentPut("unknown", "k", "1");
    assertThat(call(createStep(handle, 1, invalid)).status()).isEqualTo(Status.INVALID);
    world.runFor(1_500);

    Reply reply = call(createCommit(handle, first.increment()));

    assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
  }
}
