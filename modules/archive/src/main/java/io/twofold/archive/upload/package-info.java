/**
 * A node's part in the archive: its replicas keep their unarchived log, and upload segments and
 * bases on request. A replica's classes run on its loop, and the uploads on workers.
 */
package io.twofold.archive.upload;
