package io.twofold.document.participant;

import io.twofold.document.json.Edit;
import io.twofold.runtime.ByteKey;
import java.util.List;

/** The key and version of a document that showed an {@link Intent}, and that intent's contents. */
record ObservedIntent(ByteKey key, long version, long baseVersion, List<Edit> patch) {
  ObservedIntent(ByteKey key, long version, Intent intent) {
    this(key, version, intent.baseVersion(), intent.patch());
  }
}
