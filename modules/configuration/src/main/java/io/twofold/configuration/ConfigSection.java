package io.twofold.configuration;

import java.io.StringReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A YAML mapping whose accessors throw {@code IllegalArgumentException} naming the key's path. A
 * scalar keeps its spelling, because YAML's own typing reads {@code no} as false and {@code 010} as
 * 8.
 */
record ConfigSection(String pathPrefix, Map<String, Node> entries) {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,8}");
  private static final Set<Tag> TEXT_TAGS =
      Set.of(Tag.STR, Tag.INT, Tag.FLOAT, Tag.BOOL, Tag.TIMESTAMP);

  /** Parses the one document of {@code text}. A syntax error is a {@code YAMLException}. */
  static ConfigSection parseDocument(String text) {
    ConfigSection empty = new ConfigSection("", Map.of());
    ConfigSection root = null;
    for (Node document : new Yaml().composeAll(new StringReader(text))) {
      if (isNull(document)) {
        continue;
      }
      if (root != null) {
        throw new IllegalArgumentException(
            "line %d begins a second YAML document; remove the --- before it"
                .formatted(document.getStartMark().getLine() + 1));
      }
      root = empty.toSection("the file", "", document);
    }
    return root == null ? empty : root;
  }

  /** Returns this section, after checking that it has no other keys than the given ones. */
  ConfigSection allowKeys(String... knownKeys) {
    for (String key : listKeys()) {
      if (!List.of(knownKeys).contains(key)) {
        throw createError(key, "is unknown; expected one of " + List.of(knownKeys));
      }
    }
    return this;
  }

  List<String> listKeys() {
    return List.copyOf(entries.keySet());
  }

  boolean has(String key) {
    Node value = entries.get(key);
    return value != null && !isNull(value);
  }

  String getText(String key) {
    return toText(key, getRequired(key));
  }

  int getInt(String key) {
    String text = getText(key);
    if (!INTEGER.matcher(text).matches()) {
      throw createError(
          key, "must be an integer of up to 9 decimal digits, without leading zeros, got " + text);
    }
    return Integer.parseInt(text);
  }

  ConfigSection getSection(String key) {
    return toSection(key, getRequired(key));
  }

  List<ConfigSection> getSections(String key) {
    List<Node> list = getList(key);
    return IntStream.range(0, list.size())
        .mapToObj(index -> toSection(key + "[" + index + "]", list.get(index)))
        .toList();
  }

  List<String> getTexts(String key) {
    return getList(key).stream().map(element -> toText(key + "[]", element)).toList();
  }

  IllegalArgumentException createError(String key, String problem) {
    return new IllegalArgumentException(pathPrefix + key + " " + problem);
  }

  private static boolean isNull(Node value) {
    return value.getTag().equals(Tag.NULL);
  }

  private String toText(String key, Node value) {
    if (!(value instanceof ScalarNode scalar) || isNull(value)) {
      throw createError(key, "must be a single value");
    }
    if (!TEXT_TAGS.contains(scalar.getTag())) {
      throw createError(key, "has the unknown tag " + scalar.getTag());
    }
    return scalar.getValue();
  }

  private ConfigSection toSection(String key, Node value) {
    return toSection(key, pathPrefix + key + ".", value);
  }

  private ConfigSection toSection(String key, String sectionPrefix, Node value) {
    if (!(value instanceof MappingNode mapping)) {
      throw createError(key, "must be a mapping of keys to values");
    }
    ConfigSection section = new ConfigSection(sectionPrefix, new LinkedHashMap<>());
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode name)) {
        throw createError(key, "has a key that is not a single value");
      }
      if (section.entries.put(name.getValue(), entry.getValueNode()) != null) {
        throw section.createError(name.getValue(), "is given twice");
      }
    }
    return section;
  }

  private List<Node> getList(String key) {
    if (!(getRequired(key) instanceof SequenceNode list)) {
      throw createError(key, "must be a list");
    }
    return list.getValue();
  }

  private Node getRequired(String key) {
    Node value = entries.get(key);
    if (value == null || isNull(value)) {
      throw createError(key, "is missing");
    }
    return value;
  }
}
