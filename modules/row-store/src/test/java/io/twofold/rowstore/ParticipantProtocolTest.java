package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.EVENTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.readStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Settings;
import io.twofold.transaction.Command;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Committed;
import io.twofold.transaction.ParticipantResponse.Confirmed;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Inquire;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R4 to R6, R11 and R12 on a row shard, with replayed messages and changes of leader. */
class ParticipantProtocolTest {
  private final RowShardFixture shard =
      new RowShardFixture(Settings.DEFAULTS.with("participant_attempt_limit", "3"), DEPOTS);

  @BeforeEach
  void createDepot() {
    shard.commit(putDepot(1, 10));
  }

  @Test
  void repeatedStepAppliesOnce() {
    Transaction transaction = shard.begin().execute(addStock(1, -1));
    ParticipantRequest firstStep = transaction.lastRequest;
    shard.send(firstStep);
    assertThat(transaction.listResponses(Executed.class)).hasSize(2);

    transaction.execute(addStock(1, -2));
    shard.send(firstStep);
    transaction.prepare().commit();

    assertThat(readStock(shard, 1)).isEqualTo(7);
  }

  @Test
  void repeatedPrepareReturnsItsVoteFromANewLeaderAndWritesNothing() {
    Transaction transaction = shard.begin().prepare(getDepot(1), addStock(1, -1));
    byte[] vote = transaction.getReply().toBytes();
    shard.failOver();

    shard.send(transaction.lastRequest);

    assertThat(transaction.listResponses(Executed.class)).hasSize(2);
    assertThat(transaction.getReply().toBytes()).isEqualTo(vote);
    assertThat(shard.store.getWrittenBytes()).isZero();
  }

  @Test
  void prepareAndCommitReplayedAfterTheCommitApplyNothing() {
    Transaction transaction = shard.begin().prepare(addStock(1, -1));
    byte[] firstToken = transaction.getReply().voteToken();
    transaction.commit();

    shard.send(transaction.lastRequest);
    assertThat(transaction.getReply().voteToken()).isNotEqualTo(firstToken);
    shard.send(Commit.create(transaction.id, firstToken, 0, 0));

    assertThat(transaction.listResponses(Committed.class)).hasSize(2);
    assertThat(readStock(shard, 1)).isEqualTo(9);
  }

  @Test
  void eachCommitOfAMessageAppliesOnlyItsOwnPrepareAndOnlyOnce() {
    Transaction applied = shard.begin().prepare(addStock(1, -1));
    applied.commit();
    Transaction matching = shard.begin().prepare(addStock(1, -2));
    Transaction mismatched = shard.begin().prepare(addStock(1, -4));
    ByteWriter writer =
        Commit.encodePrefix(applied.id, 7, Commit.encodePosition(1, 1, new ByteWriter()));
    // Every entry has the lock token of one attempt, which is only a hint.
    long lockToken = matching.getReply().lockToken();
    ByteSlice appliedToken = ByteSlice.of(applied.getReply().voteToken());
    ByteSlice matchingToken = ByteSlice.of(matching.getReply().voteToken());
    Commit.encodeEntry(applied.id.sequence(), lockToken, appliedToken, 0, writer);
    Commit.encodeEntry(mismatched.id.sequence(), lockToken, matchingToken, 0, writer);
    Commit.encodeEntry(matching.id.sequence(), lockToken, matchingToken, 0, writer);

    for (int replayCount = 0; replayCount < 2; replayCount++) {
      shard.responses.clear();
      shard.send(ParticipantRequest.decode(new ByteReader(writer.toByteArray())));

      assertThat(
              Stream.of(applied, mismatched, matching)
                  .flatMap(transaction -> transaction.listResponses(Committed.class).stream())
                  .flatMapToLong(
                      range ->
                          LongStream.range(
                              range.deliveryNumber(), range.deliveryNumber() + range.count())))
          .containsExactlyInAnyOrder(7L, 8L, 9L);
      assertThat(shard.listPrepareRecords()).isEmpty();
      assertThat(readStock(shard, 1)).isEqualTo(7);
      shard.failOver();
    }
  }

  @Test
  void newLeaderRestoresTheReadLocksOfAPreparedAttempt() {
    Transaction prepared = shard.begin().execute(getDepot(1)).prepare(putDepot(2, 1));
    shard.failOver();

    Transaction writer = shard.begin().prepare(putDepot(1, 0));
    assertThat(writer.isWaiting()).isTrue();
    assertThat(prepared.listResponses(Inquire.class)).isNotEmpty();
    prepared.commit();

    assertThat(writer.isWaiting()).isFalse();
    assertThat(readStock(shard, 2)).isEqualTo(1);
  }

  @Test
  void replayedReadDoesNotPassForALostLock() {
    Transaction transaction = shard.begin().execute(getDepot(1));
    shard.failOver();
    shard.commit(putDepot(1, 0));
    shard.send(transaction.lastRequest);

    assertThat(transaction.confirm().getRefusalCode()).isEqualTo(ErrorCode.LOCK_LOST);
    assertThat(transaction.prepare(putDepot(1, 9)).listResponses(ParticipantResponse.Refused.class))
        .hasSize(2);
  }

  @Test
  void staleLeaderNeitherVotesConfirmsNorAcknowledges() {
    Transaction reader = shard.begin().execute(getDepot(1));
    shard.store.loseQuorum();
    Transaction unseen = shard.begin();

    reader.confirm();
    shard.send(Commit.create(unseen.id, new byte[] {2, 0}, 0, 0));

    assertThat(shard.begin().prepare(putDepot(2, 1)).isWaiting()).isTrue();
    assertThat(reader.listResponses(Confirmed.class)).isEmpty();
    assertThat(unseen.listResponses(Committed.class)).isEmpty();
  }

  @Test
  void commitThatWasNotDurableIsAppliedByTheNextLeader() {
    Transaction transaction = shard.begin().prepare(addStock(1, -1));
    shard.store.loseQuorum();
    ParticipantRequest commit =
        Commit.create(transaction.id, transaction.getReply().voteToken(), 0, 0);
    shard.send(commit);
    shard.send(commit);
    assertThat(transaction.listResponses(Committed.class)).isEmpty();

    shard.failOver();
    transaction.commit();

    assertThat(readStock(shard, 1)).isEqualTo(9);
  }

  @Test
  void newCoordinatorTermDropsUnpreparedAttemptsAndAsksAboutPreparedOnes() {
    Transaction unprepared = shard.begin().execute(getDepot(1));
    Transaction prepared = shard.begin().prepare(putDepot(2, 1));
    Transaction late = shard.begin();

    shard.coordinatorTerm++;
    shard.world.runFor(30);

    assertThat(prepared.listResponses(Inquire.class)).isNotEmpty();
    assertThat(unprepared.confirm().getRefusalCode()).isEqualTo(ErrorCode.LOCK_LOST);
    assertThat(late.execute(getDepot(3)).getRefusalCode()).isEqualTo(ErrorCode.LOCK_LOST);
    shard.commit(putDepot(1, 0));
    prepared.commit();
  }

  @Test
  void preparedAttemptIsNeverDecidedByTheParticipant() {
    Transaction transaction = shard.begin().prepare(addStock(1, -1));

    shard.world.runFor(600_000);

    assertThat(transaction.listResponses(Inquire.class)).hasSizeGreaterThan(100);
    transaction.commit();
    assertThat(readStock(shard, 1)).isEqualTo(9);
  }

  @Test
  void overloadRefusesNewWorkButNoConfirmationOrDecision() {
    Transaction prepared = shard.begin().prepare(putDepot(2, 1));
    Transaction reader = shard.begin().execute(getDepot(1));
    shard.begin().execute(getDepot(1));
    assertThat(shard.begin().execute(getDepot(1)).getRefusalCode()).isEqualTo(ErrorCode.OVERLOADED);

    shard.store.setCongested(true);
    prepared.commit();

    assertThat(reader.confirm().listResponses(Confirmed.class)).hasSize(1);
    assertThat(shard.begin().prepare(putDepot(3, 1)).getRefusalCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void requestOfANewerCatalogWaitsForItsResend() {
    Catalog oldCatalog = shard.catalog;
    Catalog newCatalog = oldCatalog.apply(new SchemaChange.CreateTable(EVENTS));
    Transaction transaction = shard.begin();
    ParticipantRequest request =
        new ParticipantRequest.Execute()
            .set(
                transaction.id,
                0,
                LockToken.NONE,
                ParticipantRequest.Mode.LOCK,
                0,
                0,
                newCatalog.version(),
                1000,
                false,
                false,
                Command.encodeList(List.of()));

    shard.send(request);
    assertThat(transaction.isWaiting()).isTrue();
    shard.catalog = newCatalog;
    shard.send(request);

    assertThat(transaction.isWaiting()).isFalse();
  }
}
