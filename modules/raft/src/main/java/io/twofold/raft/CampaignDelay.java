package io.twofold.raft;

/**
 * How much longer than one election timeout a replica waits before it campaigns.
 *
 * @param isLastCandidate whether it lets the other voters campaign first, since it would lead badly
 * @param toleratedTimeouts further timeouts for which a known leader may be silent
 */
public record CampaignDelay(boolean isLastCandidate, int toleratedTimeouts) {
  static final CampaignDelay NONE = new CampaignDelay(false, 0);

  CampaignDelay asLastCandidate() {
    return new CampaignDelay(true, toleratedTimeouts);
  }

  int countTimeouts(boolean isLeaderKnown) {
    return Math.max(isLastCandidate ? 1 : 0, isLeaderKnown ? toleratedTimeouts : 0);
  }
}
