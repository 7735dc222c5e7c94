package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.interlock.archive.ArchiveEntry;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replica.peer.PeerMessage;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the stored and transmitted types, without the elements of higher {@link SinceLevel levels}, with the schemas
 * of releases 1.0.0, 2.0.0, 3.1.0 and 4.0.0. If it fails, mark the new element with the newest level. The fixtures never change.
 */
class FormatSchemaTest {
    private final List<String> lines = new ArrayList<>();
    private final Map<Class<?>, String> pathByType = new HashMap<>();
    private final List<String> markedPaths = new ArrayList<>();
    private int level;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void marksEveryElementThatAReleasedLevelLacks(int releasedLevel) throws IOException {
        level = releasedLevel;
        describeType("archive", ArchiveEntry.class);
        describeType("state", StateSnapshot.class);
        describeType("entry", LogEntry.class);
        describeType("snapshot", ReplicaSnapshot.class);
        describeType("model", ModelDefinition.class);
        describeType("peer", PeerMessage.class);
        describeType("fromGateway", GatewayToReplica.class);
        describeType("toGateway", ReplicaToGateway.class);
        List<String> expected = Files.readAllLines(Path.of("src/test/fixtures/format-level-" + level + ".txt"));

        assertThat(lines.stream().filter(line -> !expected.contains(line)))
                .as("elements without a @SinceLevel above %d", level)
                .isEmpty();
        assertThat(expected.stream().filter(line -> !lines.contains(line)))
                .as("removed or changed elements")
                .isEmpty();
        assertThat(markedPaths)
                .as("a catalog is encoded once for all gateways, so FormatConverter never sees it")
                .noneMatch(path -> path.startsWith("toGateway<catalog>"));
    }

    private void describeType(String path, Type type) {
        if (type instanceof ParameterizedType container) {
            Type[] arguments = container.getActualTypeArguments();
            for (int index = 0; index < arguments.length; index++) {
                describeType(path + (index == arguments.length - 1 ? "[]" : "[key]"), arguments[index]);
            }
            return;
        }
        Class<?> raw = (Class<?>) type;
        if (!raw.getName().startsWith("io.interlock")) {
            lines.add(path + ": " + raw.getSimpleName());
        } else if (pathByType.putIfAbsent(raw, path) != null) {
            lines.add(path + ": " + pathByType.get(raw));
        } else if (raw.isEnum()) {
            Stream.of(raw.getFields())
                    .filter(field -> field.isEnumConstant() && !recordMark(path, field.getAnnotation(SinceLevel.class)))
                    .forEach(field -> lines.add(path + " = " + field.getName()));
        } else if (raw.isRecord()) {
            describeRecord(path, raw);
        } else if (raw.isSealed()) {
            Stream.of(raw.getAnnotation(JsonSubTypes.class).value())
                    .filter(subtype -> !recordMark(path, subtype.value().getAnnotation(SinceLevel.class)))
                    .sorted(Comparator.comparing(JsonSubTypes.Type::name))
                    .forEach(subtype -> describeType(path + "<" + subtype.name() + ">", subtype.value()));
        } else {
            lines.add(path + ": custom encoding");
        }
    }

    private void describeRecord(String path, Class<?> type) {
        lines.add(path + ": record");
        RecordComponent[] components = type.getRecordComponents();
        Arrays.sort(components, Comparator.comparing(RecordComponent::getName));
        for (RecordComponent component : components) {
            boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            String componentPath = path + "." + component.getName() + (isNullable ? "?" : "");
            if (recordMark(componentPath, component.getAnnotation(SinceLevel.class))) {
                assertThat(isNullable
                                || component.getType().isPrimitive()
                                || List.of(List.class, Set.class, Map.class).contains(component.getType()))
                        .as("%s must be nullable, primitive, a List, a Set or a Map", componentPath)
                        .isTrue();
            } else {
                describeType(componentPath, component.getGenericType());
            }
        }
    }

    private boolean recordMark(String path, @Nullable SinceLevel mark) {
        return mark != null && mark.value() > level && markedPaths.add(path);
    }
}
