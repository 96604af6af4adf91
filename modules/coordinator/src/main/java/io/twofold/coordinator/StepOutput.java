package io.twofold.coordinator;

import java.util.List;

/** What one transaction's step has produced for its client and for the change feed. */
record StepOutput(List<ShardResult> results, byte[] feedWrites) {}
