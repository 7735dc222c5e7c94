package io.interlock.protocol.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps a record to its components only, and honors their nullness annotations. A reference component without {@link Nullable} is required,
 * except a collection or map, which defaults to empty. Collections never contain null.
 */
final class RecordModule extends SimpleModule {
    private static final long serialVersionUID = 1L;

    @Override
    public void setupModule(SetupContext context) {
        context.insertAnnotationIntrospector(new Introspector());
    }

    private static final class ComponentVisibility extends VisibilityChecker.Std {
        private static final long serialVersionUID = 1L;

        ComponentVisibility() {
            super(Visibility.DEFAULT);
        }

        @Override
        public boolean isGetterVisible(Method method) {
            Class<?> type = method.getDeclaringClass();
            return type.isRecord()
                    && Arrays.stream(type.getRecordComponents())
                            .anyMatch(component -> component.getAccessor().equals(method));
        }

        @Override
        public boolean isIsGetterVisible(Method method) {
            return isGetterVisible(method);
        }
    }

    private static final class Introspector extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1L;

        /** A derived getter such as {@code isEmpty()} is not part of the encoding. */
        @Override
        public VisibilityChecker<?> findAutoDetectVisibility(AnnotatedClass type, VisibilityChecker<?> checker) {
            return type.getRawType().isRecord() ? new ComponentVisibility() : checker;
        }

        @Override
        public JsonSetter.Value findSetterInfo(Annotated annotated) {
            if (!(annotated instanceof AnnotatedParameter parameter)
                    || !(parameter.getMember() instanceof Constructor<?>)
                    || !parameter.getDeclaringClass().isRecord()
                    || parameter.getRawType().isPrimitive()) {
                return JsonSetter.Value.empty();
            }
            RecordComponent component = parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()];
            if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                return JsonSetter.Value.forContentNulls(Nulls.FAIL);
            }
            boolean isCollection = parameter.getType().isCollectionLikeType()
                    || parameter.getType().isMapLikeType();
            return JsonSetter.Value.construct(isCollection ? Nulls.AS_EMPTY : Nulls.FAIL, Nulls.FAIL);
        }
    }
}
