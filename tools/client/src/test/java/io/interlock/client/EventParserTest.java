package io.interlock.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.testing.MutationFuzzer;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class EventParserTest {
    @Property(seed = "1", tries = 200)
    void returnsAnyTextUnchanged(@ForAll @Size(max = 10) List<String> texts) {
        assertThat(parseEvents(encodeEvents(texts)))
                .extracting(event -> event.data().asText())
                .isEqualTo(texts);
    }

    @Test
    void rejectsMutatedStreamsCleanly() {
        MutationFuzzer.fuzzDecoder(encodeEvents(List.of("first\n\nid: 3", "second")), EventParserTest::parseEvents);
    }

    private static byte[] encodeEvents(List<String> texts) {
        return texts.stream()
                .map(text -> "event: tag\ndata: " + Json.format(text) + "\n\n")
                .collect(Collectors.joining("", "", "id: 1\n"))
                .getBytes(UTF_8);
    }

    private static List<ServerEvent> parseEvents(byte[] stream) {
        List<ServerEvent> events = new ArrayList<>();
        try (EventParser parser = new EventParser((batch, id) -> events.addAll(batch))) {
            parser.write(stream);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return events;
    }
}
