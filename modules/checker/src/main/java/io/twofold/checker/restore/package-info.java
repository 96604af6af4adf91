/**
 * Checks backups and restored clusters: each must be a prefix of the history, and a redelivery of
 * all events must apply each once. Runs on a {@link io.twofold.checker.workload.Scheduler}.
 */
package io.twofold.checker.restore;
