package io.twofold.node.cold;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.store.ColdHeads;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Tiering;
import io.twofold.replication.SweepCursor;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The passes over one shard's heads of a collection. They find the documents to move, rewrite or
 * recall, count the cold ones, and compute the collection's floor (R276).
 */
final class CollectionSweep implements Message {
  /** The period of a collection without a policy, whose documents are recalled. */
  static final long RECALL = -1;

  private static final int FORMAT_VERSION = 1;
  private static final long MIN_DELAY_MS = 10_000;
  private static final long MAX_DELAY_MS = 86_400_000;

  final int collectionId;

  /** The scanned heads that await their move or recall. The state is stored only without any. */
  final ArrayDeque<ColdHeads.Summary> candidates = new ArrayDeque<>();

  long candidateBytes;

  /** Whether the pass has read its last page, and ends once it has no candidates. */
  boolean isScanned;

  /** The monotonic time before which the sweep does nothing. */
  long pausedUntilMs = Long.MIN_VALUE;

  /** Why the present or the last pass has left a document where it was. */
  @Nullable String problem;

  SweepCursor cursor = new SweepCursor();
  private long afterMs = RECALL;
  private long catalogVersion;
  private long rangeVersion;
  private long changeTimeMs;
  private long floor;
  private long passFloor;
  private boolean hasPassProblem;

  /** The result of the last complete pass, with the later moves and recalls. */
  private ColdReport.Tally total;

  private ColdReport.Tally passTotal;

  CollectionSweep(int collectionId, long generation) {
    this.collectionId = collectionId;
    this.floor = generation;
    this.total = new ColdReport.Tally(collectionId, 0, 0);
    this.passTotal = total;
  }

  static CollectionSweep decode(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "a cold sweep has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    CollectionSweep sweep = new CollectionSweep(reader.readVarintAsInt(), reader.readVarint());
    sweep.afterMs = reader.readSignedVarint();
    sweep.catalogVersion = reader.readVarint();
    sweep.rangeVersion = reader.readVarint();
    sweep.changeTimeMs = reader.readLong();
    sweep.passFloor = reader.readVarint();
    sweep.total = ColdReport.Tally.decode(reader);
    sweep.passTotal = ColdReport.Tally.decode(reader);
    sweep.cursor = SweepCursor.decode(reader);
    return sweep;
  }

  @Override
  public void encode(ByteWriter writer) {
    Invariants.check(candidates.isEmpty(), "a stored pass has counted every scanned head (R276)");
    writer.writeByte(FORMAT_VERSION).writeVarint(collectionId).writeVarint(floor);
    writer.writeSignedVarint(afterMs).writeVarint(catalogVersion).writeVarint(rangeVersion);
    writer.writeLong(changeTimeMs).writeVarint(passFloor);
    total.encode(writer);
    passTotal.encode(writer);
    cursor.encode(writer);
  }

  /** Returns true, and abandons the pass, after a change of the policy or a split. */
  boolean followCatalog(Catalog catalog, long newRangeVersion, long timeMs) {
    long newAfterMs =
        catalog.tiering().findPolicy(collectionId).map(Tiering.Policy::afterMs).orElse(RECALL);
    // A new leader's catalog may be older than the stored state.
    if (catalog.version() < catalogVersion
        || (newAfterMs == afterMs && newRangeVersion == rangeVersion)) {
      return false;
    }
    passTotal = new ColdReport.Tally(collectionId, 0, 0);
    total = newRangeVersion == rangeVersion ? total : passTotal;
    afterMs = newAfterMs;
    catalogVersion = catalog.version();
    rangeVersion = newRangeVersion;
    changeTimeMs = timeMs;
    cursor = new SweepCursor();
    candidates.clear();
    candidateBytes = 0;
    isScanned = false;
    return true;
  }

  long getAfterMs() {
    return afterMs;
  }

  long getFloor() {
    return floor;
  }

  ColdReport.Tally getTally() {
    return passTotal.documentCount() > total.documentCount() ? passTotal : total;
  }

  /** Returns the time within which a document moves once it is due. */
  long getMaxDelayMs() {
    return Math.clamp(afterMs / 10, MIN_DELAY_MS, MAX_DELAY_MS);
  }

  long getOverdueMs(long timeMs) {
    long sweptUntilMs = Math.max(changeTimeMs, cursor.getCompletedPassStartMs());
    return Math.max(0, timeMs - sweptUntilMs - getMaxDelayMs());
  }

  /** Returns the first key of the next page. */
  ByteKey beginPage(long timeMs, long generation) {
    ByteKey fromKey = cursor.beginPage(timeMs);
    if (fromKey.bytes().length > 0) {
      return fromKey;
    }
    passFloor = generation;
    passTotal = new ColdReport.Tally(collectionId, 0, 0);
    hasPassProblem = false;
    return DocumentKeys.encode(collectionId, "");
  }

  void addCandidate(ColdHeads.Summary head) {
    candidates.add(head);
    candidateBytes += head.size();
  }

  /** Counts a head that stays as it was scanned. */
  void countHead(ColdHeads.Summary head) {
    if (head.cold() != null) {
      countBody(head.cold());
    }
  }

  /** Counts the first candidate, which now has {@code newBody}, or none after a recall. */
  void completeCandidate(@Nullable ColdBody newBody) {
    ColdHeads.Summary head = removeCandidate();
    if (head.cold() != null) {
      total = total.addBody(head.cold(), -1);
    }
    if (newBody != null) {
      total = total.addBody(newBody, 1);
      countBody(newBody);
    }
  }

  /** Leaves the first candidate to the next pass. It may still name its old segment. */
  void skipCandidate() {
    countHead(removeCandidate());
  }

  void reportProblem(String cause) {
    problem = cause;
    hasPassProblem = true;
    cursor.markIncomplete();
  }

  private ColdHeads.Summary removeCandidate() {
    candidateBytes -= candidates.getFirst().size();
    return candidates.removeFirst();
  }

  private void countBody(ColdBody body) {
    passTotal = passTotal.addBody(body, 1);
    passFloor = Math.min(passFloor, body.getGeneration());
  }

  void completePass() {
    cursor.completePage(0, null);
    isScanned = false;
    floor = passFloor;
    total = passTotal;
    passTotal = new ColdReport.Tally(collectionId, 0, 0);
    problem = hasPassProblem ? problem : null;
  }
}
