package io.twofold.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.localcluster.LocalLayout;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  private static final ClusterConfig CONFIG =
      new LocalLayout(
              7400,
              3,
              3,
              3,
              new ShardCounts(3, 16, 32),
              3,
              List.of(),
              new Settings(Map.of("outcome_retention", "60s")))
          .createConfig();

  @TempDir Path directory;

  @Test
  void writtenFileReadsBackEqual() {
    Path file = directory.resolve("cluster.yaml");
    ConfigFile.write(file, CONFIG);

    assertThat(ConfigFile.read(file)).isEqualTo(CONFIG);
  }

  @ParameterizedTest
  @ValueSource(strings = {"no", "On", "010", "0x1F", "1.10", "1e3", "1_000", "2027-01-08"})
  void unquotedTextKeepsItsSpelling(String zone) throws IOException {
    assertThat(readWithZones(zone, "other")).containsExactly(zone, "other");
  }

  @Test
  void aliasStandsForTheValueOfItsAnchor() throws IOException {
    assertThat(readWithZones("&region west", "*region")).containsExactly("west", "west");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          replicas: 3       | replicas: 2              | replicas must be 1, 3 or 5
          replicas: 3       | replica: 3               | replica is unknown
          row: 16           | row: many                | shards.row must be an integer
          row: 16           | row: 0                   | shards.row must be from 1
          row: 16           | coordinator: 4           | shards.coordinator is given twice
          row: 16           | row: 016                 | shards.row must be an integer
          row: 16           | row: 0x10                | shards.row must be an integer
          id: 4             | id: *other               | undefined alias other
          name: "row-node-0"| name: !env NAME          | nodes[3].name has the unknown tag !env
          settings:         | '--- # a new document'   | begins a second YAML document
          peer_port: 7403   | peer_port: 7400          | nodes[1].peer_port repeats the address
          http_port: 7402   | http_port:               | nodes[0].http_port is missing
          id: 4             | id: 3                    | nodes[4].id repeats the id 3 of nodes[3].id
          name: "row-node-0"| name: "../escape"        | nodes[3].name must match
          roles: [row]      | roles: [rows]            | nodes[3].roles has 'rows'
          roles: [row]      | roles: [document]        | 0 nodes have the role row
          : "60s"           | : 60                      | for setting outcome_retention
          outcome_retention:| outcome_retension:       | unknown setting outcome_retension
          outcome_retention: "60s" | deadlock_policy: wound_wait | deadlock_policy is wound_wait, but since 0.3.0
          """)
  void errorNamesTheKey(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file = directory.resolve("cluster.yaml");
    ConfigFile.write(file, CONFIG);
    Files.writeString(file, Files.readString(file).replace(original, replacement));

    assertThatThrownBy(() -> ConfigFile.read(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(file.toString())
        .hasMessageContaining(expectedMessage);
  }

  /** Returns the zones of the first two nodes, in a file with markers around its one document. */
  private List<String> readWithZones(String first, String second) throws IOException {
    Path file = directory.resolve("cluster.yaml");
    ConfigFile.write(file, CONFIG);
    String text =
        Files.readString(file)
            .replaceFirst("zone: \".*", "zone: " + first)
            .replaceFirst("zone: \".*", "zone: " + second);
    Files.writeString(file, "\uFEFF---\n" + text + "---\n");
    return ConfigFile.read(file).nodes().stream().limit(2).map(NodeConfig::zone).toList();
  }
}
