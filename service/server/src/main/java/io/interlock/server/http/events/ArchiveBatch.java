package io.interlock.server.http.events;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.core.api.Event;
import io.interlock.core.api.Resource;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;

/** The encoded events of consecutive archive entries, up to {@code lastVersion}. */
record ArchiveBatch(List<EncodedEvent> events, long lastVersion) {
    private static final int MAX_ENTRIES = 4000;

    record EncodedEvent(EventType type, Buffer bytes) {}

    static ArchiveBatch readAfter(Archive archive, long afterVersion) {
        List<ArchiveEntry> entries = new ArrayList<>();
        archive.scanEntries(afterVersion, stored -> entries.add(stored.decodeEntry()) && entries.size() < MAX_ENTRIES);
        List<EncodedEvent> events = new ArrayList<>();
        for (ArchiveEntry entry : entries) {
            for (Resource resource : entry.listResources()) {
                EventType type = EventType.findFor(resource);
                if (type != null) {
                    events.add(new EncodedEvent(
                            type, type.encodeEvent(new Event(entry.networkVersion(), entry.wallTimeMs(), resource))));
                }
            }
        }
        return new ArchiveBatch(
                events, entries.isEmpty() ? afterVersion : entries.getLast().networkVersion());
    }
}
