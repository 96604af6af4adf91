package io.twofold.raft;

/** Whether a group starts with the state and the last log position of another group (R61). */
public enum Inheritance {
  /** The group starts with an empty log. */
  NONE,
  /** It is undecided whether the group will exist. The replica only sends and answers probes. */
  UNDECIDED,
  /** The replica follows and votes, but campaigns only once it has the inherited state. */
  COMMITTED
}
