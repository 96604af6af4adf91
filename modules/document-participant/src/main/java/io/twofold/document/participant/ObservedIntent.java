package io.twofold.document.participant;

import io.twofold.runtime.ByteKey;

/** An intent, and the key and version of the document that showed it. */
record ObservedIntent(ByteKey key, long version, Intent intent) {}
