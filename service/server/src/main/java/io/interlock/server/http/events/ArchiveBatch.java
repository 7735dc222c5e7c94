package io.interlock.server.http.events;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.StoredEntry;
import io.interlock.core.api.Event;
import io.interlock.core.api.Resource;
import io.interlock.core.api.SwitchingOrder;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The encoded events of consecutive archive entries, up to {@code lastVersion}. */
record ArchiveBatch(List<EncodedEvent> events, long lastVersion) {
    /** A batch ends with the entry that reaches this size. It is all that a slow subscriber holds in memory. */
    private static final int MAX_BYTES = 128 << 10;

    record EncodedEvent(EventType type, Buffer bytes) {}

    /** Reads the first entries after {@code afterVersion}. {@code maxVersion} is the version of a later entry. */
    static ArchiveBatch readAfter(Archive archive, long afterVersion, long maxVersion) {
        Builder builder = new Builder();
        archive.scanEntries(afterVersion, stored -> builder.addEntry(stored) && stored.networkVersion() < maxVersion);
        return new ArchiveBatch(builder.events, Math.max(afterVersion, builder.lastVersion));
    }

    Buffer joinEvents(Set<EventType> types) {
        List<Buffer> selected = events.stream()
                .filter(event -> types.contains(event.type()))
                .map(EncodedEvent::bytes)
                .toList();
        Buffer joined = Buffer.buffer(selected.stream().mapToInt(Buffer::length).sum());
        selected.forEach(joined::appendBuffer);
        return joined;
    }

    private static final class Builder {
        final List<EncodedEvent> events = new ArrayList<>();
        long lastVersion;
        long storedBytes;
        long encodedBytes;

        /** Returns whether another entry fits. */
        boolean addEntry(StoredEntry stored) {
            ArchiveEntry entry = stored.decodeEntry();
            for (Resource resource : entry.listResources()) {
                EventType type = EventType.findFor(resource);
                if (type != null) {
                    addEvent(type, entry, resource);
                }
                if (EventType.isNotice(entry, resource)) {
                    addEvent(
                            EventType.NOTICE,
                            entry,
                            resource instanceof SwitchingOrder order ? order.withoutSteps() : resource);
                }
            }
            lastVersion = stored.networkVersion();
            storedBytes += stored.payload().length;
            return Math.max(storedBytes, encodedBytes) < MAX_BYTES;
        }

        private void addEvent(EventType type, ArchiveEntry entry, Resource resource) {
            Buffer bytes = type.encodeEvent(new Event(entry.networkVersion(), entry.wallTimeMs(), resource));
            events.add(new EncodedEvent(type, bytes));
            encodedBytes += bytes.length();
        }
    }
}
