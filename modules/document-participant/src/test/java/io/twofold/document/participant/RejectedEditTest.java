package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Operation.DocumentOperation;
import io.twofold.transaction.MemberRejections;
import io.twofold.transaction.ParticipantRequest.Abort;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Edits that do not fit a large document, whose body is slow to load. */
final class RejectedEditTest extends ParticipantFixture {
  private static final int PADDING_BYTES = 100_000;

  @BeforeEach
  void putDocument() {
    runTransaction(put("a", createBody("1")));
    store.bodyReadCount = 0;
  }

  @Test
  void groupLoadsTheBodyOnceForAllRejectedMembers() {
    Execute group =
        createGroupRequest(
            appendTo("/n"),
            set("/new/n", "1"),
            set("/n/x/y", "1"),
            appendTo("/items"),
            appendTo("/new/n"),
            set("/items/1", "1"),
            set("/items/0", "1"));

    MemberRejections rejections = call(group, Executed.class).rejectedMembers();

    assertThat(IntStream.range(0, 7).filter(rejections::isRejected)).containsExactly(0, 2, 4, 5);
    assertThat(
            IntStream.range(0, 7).filter(member -> rejections.findIndependentError(member) != null))
        .containsExactly(0);
    assertThat(store.bodyReadCount).isOne();
  }

  @Test
  void queuedRejectionsLoadTheBodyOnce() {
    List<Execute> requests =
        enqueueWrites(appendTo("/n"), set("/items/3", "1"), set("/n/x", "1"), set("/n", "2"));

    assertThat(takeRejection(requests.get(0))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    assertThat(takeRejection(requests.get(1))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(takeRejection(requests.get(2))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    commit(takeVote(requests.get(3)));

    assertThat(readBody("a")).isEqualTo(createBody("2"));
    assertThat(store.bodyReadCount).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "the first rejection after each commit loads the body, which is slow with MongoDB",
      withExceptions = MultipleFailuresError.class)
  void rejectionsAroundACommittedAppendLoadTheBodyOnce() {
    List<Execute> requests = enqueueWrites(appendTo("/n"), appendTo("/items"), appendTo("/n"));

    takeRejection(requests.get(0));
    commit(takeVote(requests.get(1)));
    takeRejection(requests.get(2));

    assertSoftly(softly -> softly.assertThat(store.bodyReadCount).isOne());
  }

  @Test
  void waiterSeesNoEditOfARejectedTransaction() {
    List<Execute> requests =
        enqueue(
            List.of(
                createRequest(Mode.PREPARE, set("/new", "1"), appendTo("/new")),
                createRequest(Mode.PREPARE, appendTo("/new"), get("a", "/new"))));

    assertThat(takeRejection(requests.get(0))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    assertThat(takeVote(requests.get(1)).results().getLast()).asString(UTF_8).isEqualTo("[7]");
  }

  @Test
  void waiterSeesNoEditThatWasTooLarge() {
    String value = '"' + "y".repeat(Limits.MAX_DOCUMENT_BYTES - PADDING_BYTES) + '"';
    List<Execute> requests = enqueueWrites(set("/new", value), appendTo("/new"));

    assertThat(takeRejection(requests.get(0))).isEqualTo(ErrorCode.TOO_LARGE);
    takeVote(requests.get(1));
  }

  @Test
  void waiterSeesACommitThatFollowsARejection() {
    List<Execute> requests =
        enqueueWrites(appendTo("/n/0"), put("a", createBody("[[]]")), appendTo("/n/0"));

    assertThat(takeRejection(requests.get(0))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    commit(takeVote(requests.get(1)));
    commit(takeVote(requests.get(2)));

    assertThat(readBody("a")).isEqualTo(createBody("[[7]]"));
  }

  @Test
  void waiterSeesAForeignWriteThatFollowsARejection() {
    List<Execute> requests = enqueueWrites(appendTo("/n/0"), appendTo("/n/0"));
    store.acceptForeignWrite(createBody("[[]]"));

    assertThat(takeRejection(requests.get(0))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    takeVote(requests.get(1));
  }

  @Test
  void unusedBodyReturnsItsMemory() {
    List<Execute> requests = enqueueWrites(appendTo("/n"), appendTo("/items"));
    takeRejection(requests.get(0));
    commit(takeVote(requests.get(1)));

    world.runFor(1_000);

    assertThat(budgets.participants().getUsedBytes()).isZero();
  }

  private List<Execute> enqueueWrites(DocumentOperation... writes) {
    List<Execute> requests = new ArrayList<>();
    for (DocumentOperation write : writes) {
      requests.add(createRequest(Mode.PREPARE, write));
    }
    return enqueue(requests);
  }

  /** Has all requests wait for the document, and then lets the first run. */
  private List<Execute> enqueue(List<Execute> requests) {
    Executed holder = call(createRequest(Mode.LOCK, put("a", "1")), Executed.class);
    requests.forEach(this::send);
    send(new Abort(holder.attempt()));
    return requests;
  }

  /** Also aborts the attempt. */
  private ErrorCode takeRejection(Execute request) {
    Executed reply = takeResponse(request.attempt(), Executed.class);
    assertThat(reply.rejection()).isNotNull();
    send(new Abort(request.attempt()));
    return reply.rejection().code();
  }

  private Executed takeVote(Execute request) {
    Executed vote = takeResponse(request.attempt(), Executed.class);
    assertThat(vote.rejection()).isNull();
    return vote;
  }

  private static String createBody(String json) {
    return "{\"padding\":\"%s\",\"items\":[],\"n\":%s}".formatted("x".repeat(PADDING_BYTES), json);
  }

  private static DocumentOperation appendTo(String path) {
    return new Operation.DocumentAppend(TRIPS, "a", path, "7", false);
  }

  private static DocumentOperation set(String path, String json) {
    return new Operation.DocumentSet(TRIPS, "a", path, json, false);
  }
}
