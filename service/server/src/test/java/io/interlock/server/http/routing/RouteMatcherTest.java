package io.interlock.server.http.routing;

import static io.interlock.protocol.http.PathSegments.encodeSegment;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.MutationFuzzer;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.NotEmpty;
import org.junit.jupiter.api.Test;

class RouteMatcherTest {
    private final RouteMatcher router = new RouteMatcher(List.of(Route.define(HttpMethod.GET, "/v1/{id}/diagram", "")
            .replyWith(String.class, CompletableFuture::completedFuture)));

    @Property(seed = "1")
    void returnsAnyIdUnchanged(@ForAll @NotEmpty String id) {
        String path = "/v1/" + encodeSegment(id).replace("%2B", "+") + "/diagram";
        assertThat(router.findMatches(path))
                .extracting(RouteMatcher.Match::pathParameters)
                .containsExactly(Map.of("id", id));
    }

    @Test
    void rejectsMutatedPathsCleanly() {
        MutationFuzzer.fuzzDecoder(
                "/v1/a%2F%C3%A9/diagram".getBytes(UTF_8), path -> router.findMatches(new String(path, UTF_8)));
    }
}
