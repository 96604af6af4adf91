package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.readStock;
import static io.twofold.transaction.ParticipantRequest.Mode.LOCK;
import static io.twofold.transaction.ParticipantRequest.Mode.PREPARE;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.runtime.Settings;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse.Confirmed;
import io.twofold.transaction.ParticipantResponse.Inquire;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R220: the members of a batch share messages, and nothing else. */
class BatchMemberTest {
  private final RowShardFixture shard =
      new RowShardFixture(Settings.DEFAULTS.with("participant_attempt_limit", "100"), DEPOTS);

  @BeforeEach
  void createDepots() {
    shard.commit(putDepot(1, 100), putDepot(2, 10));
    shard.responseMessageCount = 0;
  }

  @Test
  void membersThatRunAtOnceVoteInOneMessage() {
    List<Transaction> members = joinAdds(80);
    shard.sendBatch();

    assertThat(shard.responseMessageCount).isEqualTo(1);
    members.forEach(Transaction::commit);
    assertThat(readStock(shard, 1)).isEqualTo(20);
  }

  @Test
  void waitAndRejectionOfMembersDelayNoOther() {
    Transaction holder = shard.begin().prepare(putDepot(2, 5));
    Transaction waiter = shard.begin().joinBatch(PREPARE, addStock(2, -1));
    Transaction rejected = shard.begin().joinBatch(PREPARE, addStock(1, -5_000));
    Transaction unaffected = shard.begin().joinBatch(PREPARE, addStock(1, -1));
    shard.sendBatch();

    assertThat(waiter.isWaiting()).isTrue();
    assertThat(rejected.getReply().rejection().code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    unaffected.commit();
    rejected.abort();
    holder.commit();
    waiter.commit();
    assertThat(List.of(readStock(shard, 1), readStock(shard, 2))).containsExactly(99L, 4L);
  }

  @Test
  void membersPastTheAttemptLimitAreRefusedAlone() {
    List<Transaction> members = joinAdds(101);
    shard.sendBatch();

    assertThat(members.getLast().getRefusalCode()).isEqualTo(ErrorCode.OVERLOADED);
    members.subList(0, 100).forEach(Transaction::commit);
    assertThat(readStock(shard, 1)).isEqualTo(0);
  }

  @Test
  void readingMemberGetsItsResultsAndConfirmsThem() {
    Transaction writer = shard.begin().joinBatch(PREPARE, addStock(1, -1));
    Transaction reader = shard.begin().joinBatch(LOCK, getDepot(2));
    shard.sendBatch();

    assertThat(writer.getReply().hasResults()).isFalse();
    assertThat(reader.getReply().needsConfirmation()).isTrue();
    assertThat(reader.getResults()).isEqualTo(shard.commit(getDepot(2)));
    assertThat(reader.confirm().listResponses(Confirmed.class)).hasSize(1);
  }

  @Test
  void membersEndSeparatelyAfterAFailoverAndARepeatedBatch() {
    List<Transaction> members = joinAdds(4);
    ParticipantRequest batch = shard.sendBatch();
    byte[] firstToken = members.get(2).getReply().voteToken();
    members.get(0).abort();
    members.get(1).commit();
    shard.failOver();
    shard.send(batch);

    assertThat(members.get(2).getReply().voteToken()).isEqualTo(firstToken);
    members.get(2).commit();
    Stream.of(0, 1, 3).map(members::get).forEach(Transaction::abort);
    assertThat(readStock(shard, 1)).isEqualTo(98);
  }

  /** R5. */
  @Test
  void inquiriesAboutAMemberContinueHoweverManyOthersHaveEnded() {
    Transaction inDoubt = joinAdds(1).getFirst();
    for (int round = 0; round < 30; round++) {
      List<Transaction> others = joinAdds(50);
      shard.sendBatch();
      others.forEach(other -> shard.sendWithoutWaiting(new ParticipantRequest.Abort(other.id)));
      int inquiryCount = inDoubt.listResponses(Inquire.class).size();
      shard.world.runFor(300);
      assertThat(inDoubt.listResponses(Inquire.class).size() - inquiryCount).isBetween(1, 2);
    }

    inDoubt.commit();
    assertThat(readStock(shard, 1)).isEqualTo(99);
  }

  private List<Transaction> joinAdds(int count) {
    return Stream.generate(() -> shard.begin().joinBatch(PREPARE, addStock(1, -1)))
        .limit(count)
        .toList();
  }
}
