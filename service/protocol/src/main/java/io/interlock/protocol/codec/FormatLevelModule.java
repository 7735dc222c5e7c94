package io.interlock.protocol.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.interlock.core.format.SinceLevel;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * Omits a {@link SinceLevel} component at its default. A record without newer content therefore has the same bytes in
 * every release, as older decoders, model hashes and the archive's hash chain require.
 */
final class FormatLevelModule extends SimpleModule {
    private static final long serialVersionUID = 1L;

    @Override
    public void setupModule(SetupContext context) {
        context.insertAnnotationIntrospector(new Introspector());
    }

    private static final class Introspector extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1L;

        @Override
        public JsonInclude.Value findPropertyInclusion(Annotated annotated) {
            if (!(annotated.getAnnotated() instanceof Method accessor)
                    || !accessor.isAnnotationPresent(SinceLevel.class)) {
                return JsonInclude.Value.empty();
            }
            if (accessor.getAnnotatedReturnType().isAnnotationPresent(Nullable.class)) {
                return JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS);
            }
            return JsonInclude.Value.construct(
                    accessor.getReturnType().isPrimitive()
                            ? JsonInclude.Include.NON_DEFAULT
                            : JsonInclude.Include.NON_EMPTY,
                    JsonInclude.Include.ALWAYS);
        }
    }
}
