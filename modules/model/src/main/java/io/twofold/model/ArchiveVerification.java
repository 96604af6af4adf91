package io.twofold.model;

import java.util.List;

/**
 * What a verification of the archive has found so far.
 *
 * @param complete whether it has ended
 * @param pointCount the restore points that it has read
 * @param byteCount the bytes of files and log that it has checked
 * @param problems up to 100 texts, each of which names a damaged or missing object
 */
public record ArchiveVerification(
    boolean complete, long pointCount, long byteCount, List<String> problems) {}
