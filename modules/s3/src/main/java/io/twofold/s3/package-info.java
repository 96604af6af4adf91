/**
 * The archive's object store in an S3-compatible service. Every call blocks, and runs on a worker.
 */
package io.twofold.s3;
