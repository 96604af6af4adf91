package io.twofold.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates values for encoders. Each part of a value depends only on its path, so a new field, enum
 * constant or subtype changes no sample of a release that did not have it.
 */
final class SampleGenerator {
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int MAX_DEPTH = 6;

  /** Immutable classes whose only constructor takes their contents. */
  private static final List<String> WRAPPER_NAMES = List.of("ImportLog", "Incarnations");

  private final int clusterVersion;
  private final @Nullable Map<String, String> releasedSamples;
  private final Map<String, String> typeSamples = new TreeMap<>();

  /** With {@code releasedSamples}, a field that they do not list is zero, empty or null. */
  SampleGenerator(int clusterVersion, @Nullable Map<String, String> releasedSamples) {
    this.clusterVersion = clusterVersion;
    this.releasedSamples = releasedSamples;
  }

  static String formatName(Class<?> type) {
    return type.getName().replace("io.twofold.", "");
  }

  /** Returns the fields, constants or subtypes of each type that was generated. */
  Map<String, String> getTypeSamples() {
    return typeSamples;
  }

  /** Lists a type's members, without those that were added after the release. */
  <T> List<T> listMembers(Class<?> type, T[] members, Function<T, String> getName) {
    String key = (type.isEnum() ? "enum " : "type ") + formatName(type);
    typeSamples.put(key, Stream.of(members).map(getName).collect(Collectors.joining(" ")));
    if (releasedSamples == null) {
      return List.of(members);
    }
    List<String> releasedNames = List.of(releasedSamples.getOrDefault(key, "").split(" "));
    return Stream.of(members)
        .filter(member -> releasedNames.contains(getName.apply(member)))
        .toList();
  }

  /** A type that the compared release lacks has no members, and so no sample. */
  private static <T> T selectMember(List<T> members, Random random) throws InstantiationException {
    if (members.isEmpty()) {
      throw new InstantiationException("the compared release lacks the type");
    }
    return members.get(random.nextInt(members.size()));
  }

  /** Throws {@link ReflectiveOperationException} unless {@code type} is a value type. */
  Object createValue(Type type, String path) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic
        && generic.getRawType().equals(BiConsumer.class)) {
      return (BiConsumer<ByteWriter, byte[]>) ByteWriter::writeBytes;
    }
    if (type instanceof ParameterizedType generic) {
      return createCollection(generic, path, isTooDeep(path) ? 0 : 1);
    }
    if (!(type instanceof Class<?> rawType)) {
      throw new InstantiationException(type.getTypeName());
    }
    Random random = createRandom(path);
    if (rawType == int.class && path.matches("(?i).*/\\w*(offset|length|start|end)")) {
      return random.nextInt(2);
    }
    Object leaf = LeafValues.findValue(rawType, random);
    if (leaf != null) {
      return leaf;
    }
    if (rawType.isEnum()) {
      List<?> constants =
          listMembers(rawType, rawType.getEnumConstants(), constant -> ((Enum<?>) constant).name());
      return selectMember(constants, random);
    }
    if (rawType.isSealed()) {
      List<Class<?>> subtypes =
          listMembers(rawType, rawType.getPermittedSubclasses(), Class::getSimpleName);
      return createValue(selectMember(subtypes, random), path + "!");
    }
    if (!rawType.isRecord()) {
      return createWrapper(rawType, path);
    }
    for (int attempt = 1; ; attempt++) {
      try {
        return createRecord(rawType, path + attempt);
      } catch (InvocationTargetException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new ReflectiveOperationException(
              rawType + " refuses all arguments: " + e.getCause(), e);
        }
      }
    }
  }

  private Object createWrapper(Class<?> type, String path) throws ReflectiveOperationException {
    if (type.isArray()) {
      Object array = Array.newInstance(type.getComponentType(), 1);
      Array.set(array, 0, createValue(type.getComponentType(), path));
      return array;
    }
    if (type == AttemptRef.class) {
      return createValue(AttemptId.class, path);
    }
    if (!WRAPPER_NAMES.contains(type.getSimpleName())) {
      throw new InstantiationException(type.getName());
    }
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(createValue(constructor.getGenericParameterTypes()[0], path));
  }

  private Object createRecord(Class<?> type, String path) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    return createRecord(type, path, listMembers(type, components, RecordComponent::getName));
  }

  /** Gives the components other than {@code knownComponents} their default values. */
  private Object createRecord(Class<?> type, String path, List<RecordComponent> knownComponents)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    List<@Nullable Object> arguments = new ArrayList<>();
    for (RecordComponent component : components) {
      String componentPath = path + "/" + component.getName();
      boolean isKnown =
          knownComponents.stream().anyMatch(known -> known.getName().equals(component.getName()));
      if (component.getName().equals("clusterVersion")) {
        arguments.add(clusterVersion);
      } else if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)
          && (!isKnown || isTooDeep(path) || createRandom(componentPath + "?").nextInt(4) == 0)) {
        arguments.add(null);
      } else {
        arguments.add(
            isKnown
                ? createValue(component.getGenericType(), componentPath)
                : createDefault(component));
      }
    }
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(arguments.toArray());
  }

  private @Nullable Object createDefault(RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    if (component.getGenericType() instanceof ParameterizedType generic) {
      return createCollection(generic, "", 0);
    } else if (type.isRecord()) {
      return createRecord(type, "", List.of());
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    }
    return type == String.class ? "" : Array.get(Array.newInstance(type, 1), 0);
  }

  /** {@code size} is at most 1, since the order of a larger set may differ between runs. */
  private Object createCollection(ParameterizedType type, String path, int size)
      throws ReflectiveOperationException {
    Class<?> rawType = (Class<?>) type.getRawType();
    Type[] arguments = type.getActualTypeArguments();
    if (rawType.isAssignableFrom(TreeMap.class)) {
      Map<Object, Object> map =
          size == 0
              ? Map.of()
              : Map.of(
                  createValue(arguments[0], path + "<"), createValue(arguments[1], path + ">"));
      return rawType == Map.class ? map : new TreeMap<>(map);
    }
    if (rawType != List.class && !rawType.isAssignableFrom(TreeSet.class)) {
      throw new InstantiationException(rawType.getName());
    }
    List<Object> elements = size == 0 ? List.of() : List.of(createValue(arguments[0], path + "*"));
    if (rawType == List.class) {
      return elements;
    }
    return rawType.isAssignableFrom(Set.class) ? Set.copyOf(elements) : new TreeSet<>(elements);
  }

  private static boolean isTooDeep(String path) {
    return path.chars().filter(character -> character == '/').count() > MAX_DEPTH;
  }

  private static Random createRandom(String path) {
    return new Random(UUID.nameUUIDFromBytes(path.getBytes(UTF_8)).getLeastSignificantBits());
  }
}
