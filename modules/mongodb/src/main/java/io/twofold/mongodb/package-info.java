/**
 * Documents in MongoDB 8, through single-document compare-and-set and no MongoDB transaction.
 *
 * <p>Every driver call blocks, and runs on a thread of {@link io.twofold.mongodb.MongoStore}.
 */
@NullMarked
package io.twofold.mongodb;

import org.jspecify.annotations.NullMarked;
