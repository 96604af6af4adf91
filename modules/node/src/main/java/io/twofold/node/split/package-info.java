/**
 * What the replicas and leaders of a parent and its child do in a split. Each runs on its replica's
 * loop.
 */
@NullMarked
package io.twofold.node.split;

import org.jspecify.annotations.NullMarked;
