package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test loses entries of which one kind of message or record alone has left a trace (R39). */
final class DependencyTest extends RecoverableCluster {
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final int METADATA_RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 3;

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void decisionShowsALostPrepare(StoreKind kind) {
    startSettledCluster(kind);
    network.drop(matchRequests(ParticipantRequest.Commit.class, first.shard()));

    Host leader = loseWrites(first.shard(), () -> commit(first.increment()));

    assertMissingEntries(leader, first.shard(), COORDINATOR);
  }

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void appliedWriteShowsALostDecision(StoreKind kind) {
    startSettledCluster(kind);

    Host leader = loseWrites(COORDINATOR, () -> commit(first.increment()));

    assertMissingEntries(leader, COORDINATOR, first.shard());
  }

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void resentCommitShowsALostDecision(StoreKind kind) {
    startSettledCluster(kind);
    Cancellable loss = network.drop(matchRequests(ParticipantRequest.Commit.class, first.shard()));

    Host leader =
        loseWrites(
            COORDINATOR,
            () -> {
              commit(first.increment());
              loss.cancel();
              world.runFor(2_000);
            });

    assertMissingEntries(leader, COORDINATOR, first.shard());
  }

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void forgottenCommitShowsALostWrite(StoreKind kind) {
    startSettledCluster(kind);
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment());

    Host leader = loseWrites(first.shard(), commits::release);

    assertMissingEntries(leader, first.shard(), COORDINATOR);
  }

  /** A coordinator that used the term again could give another attempt the prepared one's name. */
  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void prepareShowsALostTerm(StoreKind kind) {
    startSettledCluster(kind);
    network.drop(matchEndpoint(Endpoint.COORDINATOR, COORDINATOR));

    Host leader =
        loseWrites(
            COORDINATOR,
            () -> {
              restartCoordinatorLeader();
              var _ = submit(ID, first.increment());
            });

    assertMissingEntries(leader, COORDINATOR, first.shard());
  }

  /** A log of the earlier term could still hold the decision to commit. */
  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void presumedAbortShowsALostTerm(StoreKind kind) {
    startSettledCluster(kind);
    network.drop(matchResponses(ParticipantResponse.Executed.class, first.shard()));
    var _ = submit(ID, first.increment());
    world.runFor(100);
    network.drop(matchRequests(ParticipantRequest.Execute.class, first.shard()));

    Host leader = loseWrites(COORDINATOR, this::restartCoordinatorLeader);

    assertMissingEntries(leader, COORDINATOR, first.shard());
  }

  @Test
  void positionsOutliveCheckpointsRewritesAndTheirLeader() {
    world.setLimits(
        limit -> limit.name().equals("appended_dependency_bytes") ? 32 : limit.defaultValue());
    startSettledCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();

    Host leader =
        loseWrites(
            first.shard(),
            () -> {
              commit(first.increment());
              restartCoordinatorLeader();
              for (int count = 0; count < 1_200; count++) {
                commit(document.increment());
              }
              world.runFor(30_000);
            });

    assertMissingEntries(leader, first.shard(), COORDINATOR);
  }

  @Test
  void metadataChangeShowsALostTerm() {
    startSettledCluster(StoreKind.ROWS);

    Host leader =
        loseWrites(
            first.shard(),
            () -> {
              getLeader(first.shard()).machine().restart(CrashMode.PROCESS_KILL);
              world.runFor(3_000);
              waitFor(
                  getService()
                      .changeCluster(new ClusterChange.SetSetting("outcome_retention", "40d")));
            });

    assertMissingEntries(leader, first.shard(), ShardId.METADATA);
  }

  @Test
  void copyOfTheMetadataShowsALostDrop() {
    startSettledCluster(StoreKind.ROWS);

    Host leader = loseWrites(ShardId.METADATA, () -> cluster.changeSchema(store.getDrop()));

    assertThat(getRefusalWithout(leader))
        .contains("metadata-0: the newest surviving log has metadata version");
  }

  @Test
  void coordinatorShardShowsALostSchemaChangeThatNoCopyHas() {
    startThreeNodes();
    Cancellable metadataLoss =
        network.drop(
            matchEndpoint(Endpoint.RAFT, ShardId.METADATA)
                .or(envelope -> envelope.address() == METADATA_COPY_ADDRESS)
                .or(envelope -> envelope.address() == METADATA_RESPONSE_ADDRESS)
                .and(matchReceiver(getHost(1))));
    world.runFor(2_000);
    Host.Image image = getHost(0).takeImage();
    cluster.changeSchema(new SchemaChange.CreateCollection("lost"));
    world.runFor(200);
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.PROCESS_KILL));
    metadataLoss.cancel();
    getHost(1).machine().start();
    rebootOnImage(getHost(0), image);

    assertThat(getRefusalWithout(getHost(2)))
        .containsPattern("has catalog version \\d+, but coordinator-0 has used");
  }

  @ParameterizedTest
  @CsvSource({"ROWS, row_store_servers=1", "DOCUMENTS, document_store_servers=1"})
  void databaseFenceShowsLostEntries(StoreKind kind, String setting) {
    nodeRoles = Collections.nCopies(3, ALL_ROLES);
    startSettledCluster(kind, setting);

    // Every shard loses the same transactions, so no log has a trace of them.
    Host leader =
        loseWrites(
            first.shard(),
            () -> {
              for (int count = 0; count < 10; count++) {
                world.runFor(1_000);
                commit(first.increment());
              }
            });

    assertThat(getRefusalWithout(leader)).contains(first.shard() + ": its database is at fence");
  }

  private void startSettledCluster(StoreKind kind, String... overrides) {
    startCluster(kind, overrides);
    cluster.waitUntilSettled();
  }

  private void restartCoordinatorLeader() {
    getLeader(COORDINATOR).machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
  }

  private void assertMissingEntries(Host expelledHost, ShardId shard, ShardId recorder) {
    assertThat(getRefusalWithout(expelledHost))
        .containsPattern(
            shard + ": the entries after .* are missing, .* which " + recorder + " has recorded");
  }
}
