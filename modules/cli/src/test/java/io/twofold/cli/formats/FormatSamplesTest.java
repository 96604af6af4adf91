package io.twofold.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.VersionRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R75: at each cluster version that this build runs at, it writes what that version's release did.
 */
class FormatSamplesTest {
  private static final Path DIRECTORY = Path.of("src/test/formats");
  private static final int LATEST_VERSION = VersionRange.OF_BUILD.max();

  /**
   * Released samples that no encoder reproduces any more. Each was an optional suffix, which a
   * receiver of that release reads only if it is present: the term gaps after a Raft message, and
   * the coordinators' logs after a survey's positions. The bytes before it must still match.
   */
  private static final Set<String> OMITTED_SUFFIXES =
      Set.of(
          "bytes raft.OutgoingMessage.encode(ByteWriter)",
          "bytes topology.identity.CoordinatorLog.encode(ByteWriter)");

  static IntStream listReleasedVersions() {
    return IntStream.rangeClosed(VersionRange.OF_BUILD.min(), LATEST_VERSION)
        .filter(version -> version < LATEST_VERSION || Files.exists(getReleasedFile(version)));
  }

  @Test
  void everyEncoderMatchesItsCurrentSample() throws Exception {
    Path file = DIRECTORY.resolve("current.txt");
    Map<String, String> actual = new FormatRecorder(LATEST_VERSION, null).recordSamples();
    if (Boolean.getBoolean("recordFormats")) {
      Files.createDirectories(DIRECTORY);
      Files.write(
          file,
          actual.entrySet().stream()
              .map(entry -> (entry.getKey() + " = " + entry.getValue()).strip())
              .toList());
    }
    Map<String, String> expected = readSamples(file);

    assertThat(
            Stream.concat(expected.keySet().stream(), actual.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(expected.get(key), actual.get(key))))
        .as(
            "new, changed or deleted formats. If that is intended, run bin/record-formats and commit modules/cli/%s."
                + " A format that the last release lacks needs a gate; see docs/internals/versions.md",
            file)
        .isEmpty();
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listReleasedVersions")
  void everyEncoderReproducesTheReleasedSample(int clusterVersion) throws Exception {
    Map<String, String> expected = readSamples(getReleasedFile(clusterVersion));
    Map<String, String> actual = new FormatRecorder(clusterVersion, expected).recordSamples();

    assertThat(
            expected.entrySet().stream()
                .filter(
                    entry ->
                        !isCompatible(
                            entry.getKey(),
                            entry.getValue(),
                            actual.getOrDefault(entry.getKey(), ""),
                            clusterVersion))
                .map(Map.Entry::getKey))
        .as(
            "formats that differ from the release of cluster version %d. Put the change behind a gate; see docs/internals/versions.md."
                + " After a mere rename, edit the names in modules/cli/%s",
            clusterVersion, getReleasedFile(clusterVersion))
        .isEmpty();
  }

  private static boolean isCompatible(
      String key, String expected, String actual, int clusterVersion) {
    if (key.startsWith("calls ") || key.startsWith("type ")) {
      return true;
    }
    if (clusterVersion == 7 && OMITTED_SUFFIXES.contains(key)) {
      return getSampleBytes(expected).startsWith(getSampleBytes(actual));
    }
    boolean mayAppend = key.startsWith("enum ") && clusterVersion < LATEST_VERSION;
    return actual.equals(expected) || (mayAppend && actual.startsWith(expected + " "));
  }

  /** Returns the hexadecimal bytes after the digest of {@code sample}. */
  private static String getSampleBytes(String sample) {
    return sample.substring(sample.indexOf(':') + 1);
  }

  private static Path getReleasedFile(int clusterVersion) {
    return DIRECTORY.resolve("version-" + clusterVersion + ".txt");
  }

  private static Map<String, String> readSamples(Path file) throws IOException {
    Map<String, String> samples = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      String[] parts = line.split("=", 2);
      samples.put(parts[0].strip(), parts[1].strip());
    }
    return samples;
  }
}
