package io.twofold.document.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twofold.document.json.Edit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A reference implementation of {@link Edit} on Jackson trees, and a generator of edits. */
public final class TreeModel {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<String> NAMES = List.of("a", "b", "0", "1", "", "_id", "$a.b", "~/\"é");

  /** The body is the member "body" of this object, so that the root needs no special case. */
  private ObjectNode holder = MAPPER.createObjectNode();

  private final RandomGenerator random;
  private String appendPath = "/a";

  public TreeModel(RandomGenerator random) {
    this.random = random;
  }

  public String read(String path) {
    JsonNode node = holder.at("/body" + path);
    return node.isMissingNode() ? null : node.toString();
  }

  public boolean tryApply(Edit[] patch) {
    ObjectNode original = holder.deepCopy();
    boolean isApplied = Arrays.stream(patch).allMatch(this::tryApplyEdit);
    holder = isApplied ? holder : original;
    return isApplied;
  }

  private boolean tryApplyEdit(Edit edit) {
    return switch (edit) {
      case Edit.Replace replace -> assign(toPointer(""), parse(replace.value()));
      case Edit.Assign assign -> assign(toPointer(assign.path()), parse(assign.value()));
      case Edit.Delete _ -> unset(toPointer(""));
      case Edit.Unset unset -> unset(toPointer(unset.path()));
      case Edit.Append append -> {
        JsonNode target = findOrCreate(toPointer(append.path()), MAPPER.createArrayNode());
        if (target instanceof ArrayNode array) {
          array.add(parse(append.value()));
        }
        yield target.isArray();
      }
    };
  }

  private boolean assign(JsonPointer pointer, JsonNode value) {
    JsonNode parent = findOrCreate(pointer.head(), MAPPER.createObjectNode());
    if (parent instanceof ObjectNode object) {
      object.set(pointer.last().getMatchingProperty(), value);
      return true;
    }
    if (parent instanceof ArrayNode array && array.has(pointer.last().getMatchingIndex())) {
      array.set(pointer.last().getMatchingIndex(), value);
      return true;
    }
    return false;
  }

  private boolean unset(JsonPointer pointer) {
    JsonNode parent = holder.at(pointer.head());
    if (parent instanceof ObjectNode object) {
      object.remove(pointer.last().getMatchingProperty());
    } else if (parent instanceof ArrayNode array) {
      array.remove(pointer.last().getMatchingIndex());
    }
    return true;
  }

  private JsonNode findOrCreate(JsonPointer pointer, JsonNode initialValue) {
    boolean exists = !holder.at(pointer).isMissingNode() || assign(pointer, initialValue);
    return exists ? holder.at(pointer) : MissingNode.getInstance();
  }

  public Edit[] generatePatch() {
    return Stream.generate(this::generateEdit).limit(1 + random.nextInt(3)).toArray(Edit[]::new);
  }

  private Edit generateEdit() {
    byte[] value = generateValue(2).toString().getBytes(UTF_8);
    int choice = random.nextInt(40);
    if (choice < 2) {
      return choice == 0 ? new Edit.Delete() : new Edit.Replace(value);
    } else if (choice < 8) {
      return new Edit.Unset(generatePath() + generateToken());
    } else if (choice < 18) {
      return new Edit.Assign(generatePath() + generateToken(), value);
    }
    appendPath = choice < 26 ? generatePath() : appendPath;
    return new Edit.Append(appendPath, value);
  }

  public String generatePath() {
    return Stream.generate(this::generateToken)
        .limit(random.nextInt(4))
        .collect(Collectors.joining());
  }

  private String generateToken() {
    return "/" + generateName().replace("~", "~0").replace("/", "~1");
  }

  private String generateName() {
    return NAMES.get(random.nextInt(NAMES.size()));
  }

  private JsonNode generateValue(int maxDepth) {
    int kind = random.nextInt(maxDepth == 0 ? 2 : 6);
    if (kind < 2) {
      // Some values are long, so that bodies are patched as well as rewritten.
      String text = "]},:\\\"漢".repeat(random.nextInt(8) == 0 ? 200 : 1);
      return MAPPER.valueToTree(kind == 0 ? (Object) random.nextInt(100) : text);
    }
    ArrayNode array = MAPPER.createArrayNode();
    ObjectNode object = MAPPER.createObjectNode();
    for (int i = random.nextInt(4); i > 0; i--) {
      array.add(generateValue(maxDepth - 1));
      object.set(generateName(), generateValue(maxDepth - 1));
    }
    return kind == 2 ? array : object;
  }

  private static JsonPointer toPointer(String path) {
    return JsonPointer.compile("/body" + path);
  }

  private static JsonNode parse(byte[] text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
