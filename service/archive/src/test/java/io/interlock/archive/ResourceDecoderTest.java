package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Resource;
import io.interlock.core.model.Action;
import io.interlock.protocol.codec.BinaryCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceDecoderTest {
    private final ResourceDecoder decoder = new ResourceDecoder();

    @Test
    void decodesALargeEntryOnceBetweenSmallOnes() {
        List<Resource> resources = decoder.decodeResources(createEntry(100));

        assertThat(decoder.decodeResources(createEntry(2))).hasSize(2);
        assertThat(decoder.decodeResources(createEntry(100))).hasSize(100).isSameAs(resources);
    }

    @Test
    void decodesAnotherEntryWithTheSameVersion() {
        assertThat(decoder.decodeResources(createEntry(100))).hasSize(100);
        assertThat(decoder.decodeResources(createEntry(101))).hasSize(101);
    }

    private static StoredEntry createEntry(int movementCount) {
        List<Event> events = IntStream.range(0, movementCount)
                .mapToObj(index -> new Event(
                        5,
                        index,
                        new Movement(
                                "Q" + index, "A", Action.OPEN, Movement.Cause.UNCOMMANDED, null, null, 5, 0, 0, 0)))
                .toList();
        return StoredEntry.ORIGIN.createSuccessor(5, BinaryCodec.encode(new ArchiveEntry(5, 0, null, events, null)));
    }
}
