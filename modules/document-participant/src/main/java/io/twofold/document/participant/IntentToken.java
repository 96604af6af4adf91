package io.twofold.document.participant;

import io.twofold.document.store.Versions;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Names one stored intent. A vote token lists one for each written document (R6).
 *
 * @param version the document's version while it has the intent
 */
public record IntentToken(ByteKey key, long version) {
  public static List<IntentToken> decodeVoteToken(byte[] voteToken) {
    List<IntentToken> tokens = new ArrayList<>(1);
    for (ByteReader reader = new ByteReader(voteToken); reader.hasRemaining(); ) {
      tokens.add(new IntentToken(new ByteKey(reader.readBytes()), Versions.decode(reader)));
    }
    return tokens;
  }

  /** Appends a token to a vote token. */
  static void encode(ByteKey key, long version, ByteWriter voteToken) {
    Versions.encode(version, voteToken.writeBytes(key.bytes()));
  }
}
