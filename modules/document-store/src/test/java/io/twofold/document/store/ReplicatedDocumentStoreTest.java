package io.twofold.document.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonScanner;
import io.twofold.model.Limits;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicatedDocumentStoreTest extends DocumentStoreContract {
  private static final String READING = '"' + "r".repeat(98) + '"';

  @ParameterizedTest
  @ValueSource(ints = {0, 10 << 20})
  void appendReadsNoBodyAndWritesAConstantSize(int paddingBytes) {
    write(KEY, replace("{\"p\":\"" + "x".repeat(paddingBytes) + "\",\"route\":{\"readings\":[]}}"));
    write(KEY, append("/route/readings", READING));
    long bytesBefore = records.getWrittenBytes();
    write(KEY, append("/route/readings", READING));
    assertThat(records.getWrittenBytes() - bytesBefore).isLessThan(160);
    assertThat(takeBodyReadCount()).isZero();
    assertThat(read("/route/readings")).isEqualTo("[" + READING + "," + READING + "]");
  }

  @Test
  void appendInsideAnArrayReadsTheBodyOnce() {
    write(KEY, replace("{\"legs\":[{\"stops\":[]}]}"));
    for (int i = 0; i < 3; i++) {
      write(KEY, append("/legs/0/stops", "" + i));
    }
    assertThat(takeBodyReadCount()).isOne();
    assertThat(read("/legs")).isEqualTo("[{\"stops\":[0,1,2]}]");
  }

  @Test
  void assignmentKeepsOtherArraysKnownAndAddsItsOwn() {
    write(KEY, replace("{\"a\":[]}"));
    write(KEY, new Edit.Assign("/b", toBytes("{\"c\":[1]}")));
    takeBodyReadCount();
    write(KEY, append("/a", "2"), append("/b/c", "3"));
    assertThat(takeBodyReadCount()).isZero();
    assertThat(read("")).isEqualTo("{\"a\":[2],\"b\":{\"c\":[1,3]}}");
  }

  @Test
  void sizeLimitIsExactWithoutReadingTheBody() {
    write(KEY, replace("[\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 7) + "\"]"));
    assertThat(write(KEY, append("", "123"))).isEqualTo(DocumentStore.INVALID_PATCH);
    assertThat(write(KEY, append("", "12"))).isPositive();
    assertThat(takeBodyReadCount()).isZero();
  }

  @Test
  void repeatedAssignmentsDoNotGrowTheBodyRecord() {
    write(KEY, replace("{\"p\":\"" + "x".repeat(10_000) + "\"}"));
    long bytesBefore = records.getWrittenBytes();
    for (int i = 0; i < 500; i++) {
      write(KEY, new Edit.Assign("/reading", toBytes(READING)));
    }
    ByteKey bodyKey = new ByteKey(DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, KEY));
    assertThat(durableRecords.get(bodyKey)).hasSizeLessThan(15_000);
    assertThat((records.getWrittenBytes() - bytesBefore) / 500).isLessThan(1_000);
  }

  @Test
  void longPathsDoNotGrowTheBodyRecord() {
    write(KEY, replace("{}"));
    for (int i = 0; i < 200; i++) {
      write(KEY, append("/" + (i % 2) + "p".repeat(4_000), "1"));
    }
    ByteKey bodyKey = new ByteKey(DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, KEY));
    assertThat(durableRecords.get(bodyKey).length).isLessThan(20_000);
  }

  @Test
  void alternatingAppendsThatNeedNoBodyDoNotGrowItsRecordWithoutLimit() {
    Edit[] patch = new Edit[10_000];
    Arrays.setAll(patch, i -> append("/" + (i % 2) + "p".repeat(60), "1"));
    for (int i = 0; i < 6; i++) {
      write(KEY, patch);
    }
    ByteKey bodyKey = new ByteKey(DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, KEY));
    assertThat(durableRecords.get(bodyKey).length).isLessThan(2 << 20);
  }

  @Test
  void abortedCreationsLeaveTheVersionsOfOtherAbsentKeys() {
    long version = get(KEY, null).version();
    for (int index = 0; index < 300; index++) {
      ByteKey key = DocumentKeys.encode(1, "aborted-" + index);
      compareAndSet(
          key,
          compareAndSet(key, get(key, null).version(), new byte[] {1}),
          DocumentStore.NO_ATTACHMENT);
    }

    for (int index = 0; index < 300; index++) {
      assertThat(get(DocumentKeys.encode(1, "absent-" + index), null).version()).isEqualTo(version);
    }
  }

  @Test
  void absentVersionsNeverFallWhenOldDeletionsAreForgotten() {
    AbsentVersions versions = new AbsentVersions(storeLoop, 0);
    versions.raise(KEY, 7);

    for (int index = 0; index < 100_000; index++) {
      versions.raise(DocumentKeys.encode(1, "key-" + index), 2);
      assertThat(versions.get(KEY)).isEqualTo(7);
    }
  }

  @Test
  void absentKeyThatIsBeingReadChangesItsVersionOnlyByItsOwnDeletion() {
    AbsentVersions versions = new AbsentVersions(storeLoop, 1);
    versions.setReadKeySupplier(() -> Stream.of(KEY));

    for (int index = 0; index < 200_000; index++) {
      versions.raise(index == 70_000 ? KEY : DocumentKeys.encode(1, "key-" + index), 2 + index);
      assertThat(versions.get(KEY)).isEqualTo(index < 70_000 ? 1 : 70_002);
    }
  }

  @Test
  void deletionLeavesNoRecord() {
    compareAndSet(KEY, write(KEY, replace("1")), new byte[] {1});
    write(KEY, new Edit.Delete());
    assertThat(durableRecords).containsOnlyKeys(new ByteKey(DocumentFormat.EPOCH_KEY));
  }

  @Test
  void getThatOverlapsWritesReturnsABodyWithItsOwnVersion() {
    long firstVersion = write(KEY, replace("[]"));
    List<Document> documents = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      store.get(KEY, "", DocumentStore.Consistency.POSSIBLY_STALE, documents::add);
      write(KEY, append("", "1"));
    }
    assertThat(documents)
        .hasSizeGreaterThan(190)
        .allMatch(
            found -> JsonScanner.countChildren(found.value()) == found.version() - firstVersion);
  }

  @Test
  void patchThatIsOvertakenWhileAWorkerParsesTheBodyConflicts() {
    long version = write(KEY, replace("{\"a\":[],\"p\":\"" + "x".repeat(MAX_INLINE_BYTES) + "\"}"));
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    List<Long> results = new ArrayList<>();
    List<Edit> patch = List.of(new Edit.Assign("/a", toBytes("1")));
    store.compareAndSet(KEY, version, patch, DocumentStore.NO_ATTACHMENT, results::add);
    world.runUntil("the worker has the body", 1_000, () -> !tasks.isEmpty());

    assertThat(write(KEY, append("/a", "2"))).isEqualTo(version + 1);
    executor = Runnable::run;
    tasks.getFirst().run();

    world.runUntil("the patch is answered", 1_000, () -> !results.isEmpty());
    assertThat(results).containsExactly(DocumentStore.CONFLICT);
    assertThat(read("/a")).isEqualTo("[2]");
  }

  @Test
  void largeBodiesAreReadOneAtATime() {
    write(KEY, replace("[1,\"" + "x".repeat(MAX_INLINE_BYTES) + "\"]"));
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    List<Document> documents = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      store.get(KEY, "/0", DocumentStore.Consistency.POSSIBLY_STALE, documents::add);
    }

    for (int i = 0; i < 3; i++) {
      world.runFor(20);
      assertThat(takeBodyReadCount()).isOne();
      tasks.removeFirst().run();
    }
    world.runFor(20);
    assertThat(documents).hasSize(3).allMatch(found -> Arrays.equals(found.value(), toBytes("1")));
  }

  @Test
  void unknownFormatVersionIsRefused() {
    assertThatThrownBy(() -> DocumentFormat.decodeEpoch(new byte[] {4, 1}))
        .hasMessageContaining("format version 4");
  }

  /** Random patches give the same text, size and failures as a Jackson tree. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void morePatchesMatchATreeModel(long seed) {
    checkPatchesAgainstModel(seed, 1_500);
  }

  private long takeBodyReadCount() {
    return records.takeReadCount(DocumentFormat.BODY_KEYSPACE);
  }
}
