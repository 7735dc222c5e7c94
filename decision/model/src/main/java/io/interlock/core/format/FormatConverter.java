package io.interlock.core.format;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the {@link SinceLevel} marks to a tree of records. It costs nothing at {@link FormatLevel#NEWEST}. */
public final class FormatConverter {
    private static final ClassValue<List<Component>> COMPONENTS = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents()).map(Component::of).toList();
        }
    };
    private static final ClassValue<Map<String, SinceLevel>> CONSTANT_MARKS = new ClassValue<>() {
        @Override
        protected Map<String, SinceLevel> computeValue(Class<?> type) {
            return Stream.of(type.getFields())
                    .filter(field -> field.isAnnotationPresent(SinceLevel.class))
                    .collect(
                            Collectors.toMap(field -> field.getName(), field -> field.getAnnotation(SinceLevel.class)));
        }
    };

    private final int level;
    private final boolean isLossAllowed;
    private int replacementCount;

    /** {@code highestLevel} is that of the newest element that the component can be or contain. */
    private record Component(
            Method accessor,
            int highestLevel,
            @Nullable SinceLevel mark,
            @Nullable Object defaultValue) {
        static Component of(RecordComponent component) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return new Component(
                    accessor,
                    findHighestLevel(component, new HashSet<>()),
                    component.getAnnotation(SinceLevel.class),
                    getDefault(component));
        }

        private static @Nullable Object getDefault(RecordComponent component) {
            Class<?> type = component.getType();
            if (type.isPrimitive()) {
                return Array.get(Array.newInstance(type, 1), 0);
            }
            return component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                    ? null
                    : Map.of(List.class, List.of(), Set.class, Set.of(), Map.class, Map.of())
                            .get(type);
        }
    }

    private static int findHighestLevel(RecordComponent component, Set<Type> visitedTypes) {
        return Math.max(getLevel(component), findHighestLevel(component.getGenericType(), visitedTypes));
    }

    private static int findHighestLevel(Type type, Set<Type> visitedTypes) {
        if (!visitedTypes.add(type)) {
            return FormatLevel.OLDEST;
        }
        IntStream levels = switch (type) {
            case ParameterizedType container ->
                Stream.of(container.getActualTypeArguments())
                        .mapToInt(element -> findHighestLevel(element, visitedTypes));
            case Class<?> raw when raw.isEnum() -> Stream.of(raw.getFields()).mapToInt(FormatConverter::getLevel);
            case Class<?> raw
            when raw.isRecord() ->
                IntStream.concat(
                        IntStream.of(getLevel(raw)),
                        Stream.of(raw.getRecordComponents())
                                .mapToInt(component -> findHighestLevel(component, visitedTypes)));
            case Class<?> raw
            when raw.isSealed() ->
                Stream.of(raw.getPermittedSubclasses()).mapToInt(subtype -> findHighestLevel(subtype, visitedTypes));
            case Class<?> raw when Modifier.isFinal(raw.getModifiers()) -> IntStream.empty();
            default -> IntStream.of(FormatLevel.NEWEST);
        };
        return levels.max().orElse(FormatLevel.OLDEST);
    }

    private static int getLevel(AnnotatedElement element) {
        SinceLevel mark = element.getAnnotation(SinceLevel.class);
        return mark == null ? FormatLevel.OLDEST : mark.value();
    }

    private FormatConverter(int level, boolean isLossAllowed) {
        this.level = level;
        this.isLossAllowed = isLossAllowed;
    }

    /**
     * Returns {@code value} without the omittable components that {@code level} lacks, and with fallback constants.
     *
     * @throws FormatLevelException if anything else in {@code value} is newer than {@code level}
     */
    @SuppressWarnings("unchecked")
    public static <T> T convertToLevel(T value, int level) {
        return level >= FormatLevel.NEWEST ? value : (T) new FormatConverter(level, true).convertValue(value);
    }

    /** Throws {@link FormatLevelException} unless {@code value} is valid at {@code level} as it is. */
    public static void requireLevel(Object value, int level) {
        if (level < FormatLevel.NEWEST) {
            new FormatConverter(level, false).convertValue(value);
        }
    }

    /** Returns whether {@code level} has the subtype {@code type}. */
    public static boolean hasType(Class<?> type, int level) {
        return getLevel(type) <= level;
    }

    private Object convertValue(Object value) {
        int previousCount = replacementCount;
        Object converted = switch (value) {
            case Record record -> convertRecord(record);
            case Enum<?> constant -> convertConstant(constant);
            case List<?> list -> list.stream().map(this::convertValue).toList();
            case Set<?> set ->
                set.stream().map(this::convertValue).collect(Collectors.toCollection(LinkedHashSet::new));
            case Map<?, ?> map -> {
                Map<Object, Object> copy = new LinkedHashMap<>();
                map.forEach((key, element) -> copy.put(convertValue(key), convertValue(element)));
                yield copy;
            }
            default -> value;
        };
        return replacementCount == previousCount ? value : converted;
    }

    private Object convertConstant(Enum<?> constant) {
        SinceLevel mark = CONSTANT_MARKS.get(constant.getDeclaringClass()).get(constant.name());
        if (mark == null || mark.value() <= level) {
            return constant;
        }
        for (Enum<?> fallback : constant.getDeclaringClass().getEnumConstants()) {
            if (isLossAllowed && fallback.name().equals(mark.fallback())) {
                replacementCount++;
                return convertConstant(fallback);
            }
        }
        throw new FormatLevelException(constant.name(), mark.value(), level);
    }

    private Object convertRecord(Record record) {
        Class<?> type = record.getClass();
        if (!hasType(type, level)) {
            throw new FormatLevelException(
                    type.getSimpleName(),
                    requireNonNull(type.getAnnotation(SinceLevel.class)).value(),
                    level);
        }
        List<Component> components = COMPONENTS.get(type);
        int previousCount = replacementCount;
        try {
            @Nullable Object[] values = new Object[components.size()];
            for (int index = 0; index < values.length; index++) {
                Component component = components.get(index);
                values[index] = convertComponent(component, component.accessor().invoke(record));
            }
            if (replacementCount == previousCount) {
                return record;
            }
            Constructor<?> constructor = type.getDeclaredConstructor(components.stream()
                    .map(component -> component.accessor().getReturnType())
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot convert " + type.getName() + " to format level " + level, e);
        }
    }

    private @Nullable Object convertComponent(Component component, @Nullable Object value) {
        SinceLevel mark = component.mark();
        if (value == null || component.highestLevel() <= level || value.equals(component.defaultValue())) {
            return value;
        }
        if (mark == null || mark.value() <= level) {
            return convertValue(value);
        }
        if (!isLossAllowed || !mark.omittable()) {
            throw new FormatLevelException("Field '" + component.accessor().getName() + "'", mark.value(), level);
        }
        replacementCount++;
        return component.defaultValue();
    }
}
