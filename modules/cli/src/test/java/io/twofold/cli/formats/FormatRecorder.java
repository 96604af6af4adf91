package io.twofold.cli.formats;

import static io.twofold.cli.formats.SampleGenerator.formatName;
import static java.util.Objects.requireNonNull;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.io.File;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds every encoder in the compiled modules, and records its samples by key. See
 * docs/internals/versions.md.
 */
final class FormatRecorder {
  private static final int SAMPLE_COUNT = 8;
  private static final int MAX_ATTEMPT_COUNT = 64;
  private static final Pattern ENCODER_NAME = Pattern.compile("encode.*|toBytes");
  private static final Pattern WRITE_NAME = Pattern.compile("write.*|setInt|extend");
  private static final Pattern CONSTANT_NAME =
      Pattern.compile(".*(ADDRESS|KEYSPACE|TYPE|TAG|FLAG|PEER_PROTOCOL).*");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importPaths(
              Stream.of(requireNonNull(new File("..").listFiles()))
                  .filter(module -> !module.getName().equals("simulator"))
                  .map(module -> module.toPath().resolve("target/classes"))
                  .toList());

  private final int clusterVersion;
  private final SampleGenerator generator;
  private final Map<String, String> samples = new TreeMap<>();

  FormatRecorder(int clusterVersion, @Nullable Map<String, String> releasedSamples) {
    this.clusterVersion = clusterVersion;
    this.generator = new SampleGenerator(clusterVersion, releasedSamples);
  }

  Map<String, String> recordSamples() throws IllegalAccessException {
    for (JavaClass javaClass : CLASSES) {
      if (javaClass.getName().contains(".Proto") || javaClass.isEquivalentTo(ByteWriter.class)) {
        continue;
      }
      Class<?> type = javaClass.reflect();
      boolean isEncoder = recordCalls(javaClass);
      recordConstants(type, isEncoder);
      if (isEncoder || Message.class.isAssignableFrom(type) || usesCodec(javaClass)) {
        recordEnums(javaClass);
        Stream.of(type.getDeclaredMethods())
            .filter(FormatRecorder::isEncoder)
            .forEach(this::recordBytes);
      }
    }
    recordEnum(Endpoint.class);
    samples.putAll(generator.getTypeSamples());
    return samples;
  }

  private static boolean usesCodec(JavaClass javaClass) {
    return javaClass.getDirectDependenciesFromSelf().stream()
        .map(Dependency::getTargetClass)
        .anyMatch(
            target ->
                target.isEquivalentTo(ByteReader.class) || target.isEquivalentTo(ByteWriter.class));
  }

  private static boolean isEncoder(Method method) {
    return !Modifier.isPrivate(method.getModifiers())
        && !Modifier.isAbstract(method.getModifiers())
        && (ENCODER_NAME.matcher(method.getName()).matches()
            || List.of(method.getParameterTypes()).contains(ByteWriter.class));
  }

  /** Records each method's calls of {@link ByteWriter}, and returns whether there are any. */
  private boolean recordCalls(JavaClass javaClass) {
    String calls =
        javaClass.getCodeUnits().stream()
            .map(FormatRecorder::formatCalls)
            .filter(text -> !text.isEmpty())
            .sorted()
            .collect(Collectors.joining("; "));
    if (!calls.isEmpty()) {
      samples.put("calls " + formatName(javaClass.reflect()), calls);
    }
    return !calls.isEmpty();
  }

  private static String formatCalls(JavaCodeUnit method) {
    return method.getMethodCallsFromSelf().stream()
        .filter(
            call ->
                call.getTargetOwner().isEquivalentTo(ByteWriter.class)
                    && WRITE_NAME.matcher(call.getName()).matches())
        .sorted(
            Comparator.comparingInt(JavaMethodCall::getLineNumber)
                .thenComparing(JavaMethodCall::getName))
        .map(call -> call.getName().replace("write", ""))
        .collect(Collectors.joining(" "));
  }

  /** Records addresses, keyspaces and type tags. In an encoder, any small constant may be a tag. */
  private void recordConstants(Class<?> type, boolean isEncoder) throws IllegalAccessException {
    for (Field field : type.getDeclaredFields()) {
      boolean isByte = field.getType() == byte.class;
      if (!Modifier.isStatic(field.getModifiers())
          || !Modifier.isFinal(field.getModifiers())
          || !(isByte || field.getType() == int.class)
          || field.getName().matches("(MAX|MIN|DEFAULT)_.*|.*(FORMAT_VERSION|_MS|_BYTES|_COUNT)")) {
        continue;
      }
      boolean isTag = isByte || CONSTANT_NAME.matcher(field.getName()).matches();
      if (isTag || isEncoder || Message.class.isAssignableFrom(type)) {
        field.setAccessible(true);
        int value = field.getInt(null);
        if (isTag || (value >= 0 && value <= 0xFF)) {
          samples.put(
              "constant " + formatName(type) + "." + field.getName(), Integer.toString(value));
        }
      }
    }
  }

  /** A decoder of an ordinal calls {@code values()}. */
  private void recordEnums(JavaClass javaClass) {
    javaClass.getMethodCallsFromSelf().stream()
        .filter(call -> call.getName().equals("values") && call.getTargetOwner().isEnum())
        .forEach(call -> recordEnum(call.getTargetOwner().reflect()));
  }

  private void recordEnum(Class<?> type) {
    var _ =
        generator.listMembers(
            type, type.getEnumConstants(), constant -> ((Enum<?>) constant).name());
  }

  /** Records the first sample and the checksum of all. An encoder of mutable state yields none. */
  private void recordBytes(Method method) {
    method.setAccessible(true);
    List<String> encodings =
        IntStream.range(0, MAX_ATTEMPT_COUNT)
            .mapToObj(
                index ->
                    tryEncode(method, method.getDeclaringClass().getSimpleName() + index + "#"))
            .flatMap(Optional::stream)
            .map(HexFormat.of()::formatHex)
            .limit(SAMPLE_COUNT)
            .toList();
    if (!encodings.isEmpty()) {
      String parameters =
          IntStream.range(0, method.getParameterCount())
              .filter(index -> !isVersionParameter(method, index))
              .mapToObj(index -> method.getParameterTypes()[index].getSimpleName())
              .collect(Collectors.joining(","));
      samples.put(
          "bytes %s.%s(%s)"
              .formatted(formatName(method.getDeclaringClass()), method.getName(), parameters),
          "%08x:%s".formatted(encodings.hashCode(), encodings.getFirst()));
    }
  }

  private Optional<byte[]> tryEncode(Method method, String path) {
    ByteWriter writer = new ByteWriter();
    Object[] arguments = new Object[method.getParameterCount()];
    try {
      for (int index = 0; index < arguments.length; index++) {
        Type type = method.getGenericParameterTypes()[index];
        if (type.equals(ByteWriter.class)) {
          arguments[index] = writer;
        } else if (isArrayBound(method, index)) {
          arguments[index] = 1;
        } else {
          arguments[index] =
              isVersionParameter(method, index)
                  ? clusterVersion
                  : generator.createValue(type, path + index);
        }
      }
      Object receiver =
          Modifier.isStatic(method.getModifiers())
              ? null
              : generator.createValue(method.getDeclaringClass(), path);
      byte[] bytes =
          switch (method.invoke(receiver, arguments)) {
            case byte[] array -> array;
            case ByteSlice slice -> slice.toByteArray();
            case ByteWriter result -> result.toByteArray();
            case Message message -> message.toBytes();
            case null, default -> writer.toByteArray();
          };
      return Optional.of(bytes).filter(result -> result.length > 0);
    } catch (ReflectiveOperationException e) {
      Class<?> owner = method.getDeclaringClass();
      if (e instanceof InstantiationException
          && owner.isRecord()
          && Message.class.isAssignableFrom(owner)) {
        throw new IllegalStateException(
            "%s has no sample: add %s to LeafValues".formatted(method, e.getMessage()), e);
      }
      return Optional.empty();
    }
  }

  /** Returns whether a parameter is the offset or length that follows a byte array. */
  private static boolean isArrayBound(Method method, int index) {
    Class<?>[] types = method.getParameterTypes();
    return index > 0
        && types[index] == int.class
        && (types[index - 1] == byte[].class || isArrayBound(method, index - 1));
  }

  /** A gated encoder ends with the parameters {@code ByteWriter writer, int clusterVersion}. */
  private static boolean isVersionParameter(Method method, int index) {
    Class<?>[] types = method.getParameterTypes();
    return index > 0
        && index == types.length - 1
        && types[index] == int.class
        && types[index - 1] == ByteWriter.class;
  }
}
