/**
 * Samples the logs of release 0.1.0, which name no cluster. Runs on the thread that starts a node.
 */
package io.twofold.raft.log.migration;
