package io.twofold.document.participant;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of the document participant. */
public final class DocumentSettings {
  /** Where the participant of a document shard runs. */
  public enum ParticipantHost {
    /** On the document shard's leader. */
    STORE,
    /** On the leader of {@link DocumentServices#getHostShard}, away from the store. */
    COORDINATOR
  }

  /**
   * {@code coordinator} moves locking and validation off the document nodes. It is not the default
   * because each access costs a round trip. Choose it if document nodes are short of CPU. See
   * journal/documents.md.
   */
  public static final Setting<ParticipantHost> PLACEMENT =
      Setting.ofEnum(
          "document_participant_placement",
          ParticipantHost.STORE,
          "Where document locks and intents are managed: store or coordinator.");

  public static final Setting<Long> INLINE_SIZE =
      Setting.ofSize(
          "document_inline_size",
          "256KiB",
          "Larger documents are parsed on a worker, and those over four times as large are replicated in pieces of this size, so that they do not delay other shards.");

  public static final Setting<Long> LARGE_WRITE_RATE =
      Setting.ofSize(
          "large_document_rate",
          "64MiB",
          "Bytes of such pieces that a node's leaders log each second. A put logs its document twice.");

  public static final List<Setting<?>> ALL = List.of(PLACEMENT, INLINE_SIZE, LARGE_WRITE_RATE);

  private DocumentSettings() {}
}
