package io.twofold.model;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Names one administrative request and the state that its sender could have known (R24).
 *
 * @param metadataVersion the request must not undo a change with a higher version
 * @param startsDigest its high half is a hash of the cluster's founding id, and its low half
 *     changes whenever a node starts or becomes unreachable
 */
public record ChangeToken(long requestId, long metadataVersion, long startsDigest) {
  private static final Pattern FORMAT = Pattern.compile("[0-9a-f]{48}");

  /** Throws an INVALID {@link TwofoldException} unless {@link #format} returned {@code text}. */
  public static ChangeToken parse(String text) {
    if (!FORMAT.matcher(text).matches()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "change_token is not one that a node issued");
    }
    return new ChangeToken(
        HexFormat.fromHexDigitsToLong(text, 0, 16),
        HexFormat.fromHexDigitsToLong(text, 16, 32),
        HexFormat.fromHexDigitsToLong(text, 32, 48));
  }

  public String format() {
    return "%016x%016x%016x".formatted(requestId, metadataVersion, startsDigest);
  }
}
