package io.twofold.raft;

/**
 * How much longer than one election timeout a replica waits before it campaigns.
 *
 * @param isLastCandidate whether it lets the other voters campaign first, since it would lead badly
 * @param toleratedTimeouts further timeouts for which a known leader may be silent
 * @param roundTripMs the further time that votes from the farthest zone need
 */
public record CampaignDelay(boolean isLastCandidate, int toleratedTimeouts, long roundTripMs) {
  static final CampaignDelay NONE = new CampaignDelay(false, 0, 0);

  CampaignDelay asLastCandidate() {
    return new CampaignDelay(true, toleratedTimeouts, roundTripMs);
  }

  int countTimeouts(boolean isLeaderKnown) {
    return Math.max(isLastCandidate ? 1 : 0, isLeaderKnown ? toleratedTimeouts : 0);
  }
}
