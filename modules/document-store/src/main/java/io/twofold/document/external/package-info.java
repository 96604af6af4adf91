/**
 * A document store whose documents are in an external database, which may fail, answer late, or be
 * restored to an older state. The shard's own log holds a fence, the attachments, and the changes
 * that the database may lack.
 *
 * <p>Everything here runs on the loop of the shard's leader, and reaches the database through
 * {@link io.twofold.document.external.DocumentDatabase}.
 */
@NullMarked
package io.twofold.document.external;

import org.jspecify.annotations.NullMarked;
