/**
 * Directs the archive from the node that leads the metadata shard: takes cuts, requests uploads,
 * publishes points and deletes old objects. All of its durable state is in the store. Runs on the
 * node's first loop.
 */
package io.twofold.archive.driver;
