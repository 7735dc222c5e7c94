package io.interlock.archive;

import static java.util.Objects.requireNonNullElse;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Observation;
import io.interlock.core.api.Resource;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The indexes of movements and observations. Each key is a station, a device, and the version of an entry that has one. */
record SwitchEventIndex<T extends Resource>(
        Keys keys, Class<T> type, Function<T, String> stationGetter, Function<T, String> deviceGetter) {
    static final SwitchEventIndex<Movement> MOVEMENTS =
            new SwitchEventIndex<>(Keys.MOVEMENT, Movement.class, Movement::station, Movement::device);
    static final SwitchEventIndex<Observation> OBSERVATIONS =
            new SwitchEventIndex<>(Keys.OBSERVATION, Observation.class, Observation::station, Observation::device);

    /** Stands for every station or device. No id is empty. */
    static final String ANY = "";
    /** Bounds the work for one page when few events match. */
    private static final int MAX_SCANNED_EVENTS = 100_000;

    void addRows(ArchiveEntry entry, List<KeyValueStore.Row> rows) {
        entry.events().stream()
                .map(Event::resource)
                .filter(type::isInstance)
                .map(type::cast)
                .flatMap(value -> Stream.of(
                        List.of(ANY, ANY),
                        List.of(stationGetter.apply(value), ANY),
                        List.of(ANY, deviceGetter.apply(value))))
                .distinct()
                .map(scope ->
                        Keys.appendNumber(keys.createKey(scope.getFirst(), scope.getLast()), entry.networkVersion()))
                .forEach(key -> rows.add(new KeyValueStore.Row(key, new byte[0])));
    }

    /** Adds the matches to {@code page}, and returns the next cursor: a version, and an exclusive index in its events. */
    @Nullable
    String searchEvents(
            KeyValueStore store,
            SwitchEventQuery query,
            Predicate<T> filter,
            LongFunction<ArchiveEntry> entryLoader,
            List<T> page) {
        byte[] prefix = createPrefix(query.station(), query.device());
        String[] cursor =
                requireNonNullElse(query.cursor(), (Long.MAX_VALUE - 1) + "-0").split("-", -1);
        long cursorVersion = Long.parseLong(cursor[0]);
        int scannedCount = 0;
        PageBudget budget = new PageBudget(query.limit() - page.size());
        byte[] lowKey = Keys.appendNumber(prefix, 0);
        for (KeyValueStore.Row row = store.findFirst(
                        lowKey, Keys.appendNumber(prefix, cursorVersion + 1), KeyValueStore.Order.DESCENDING);
                row != null;
                row = store.findFirst(lowKey, row.key(), KeyValueStore.Order.DESCENDING)) {
            long version = Keys.readNumber(row.key(), 0);
            List<Event> events = entryLoader.apply(version).events();
            int endIndex =
                    version == cursorVersion ? Math.min(events.size(), Integer.parseInt(cursor[1])) : events.size();
            for (; endIndex > 0; endIndex--) {
                Resource resource = events.get(endIndex - 1).resource();
                boolean isMatch = type.isInstance(resource)
                        && matchesScope(type.cast(resource), query)
                        && filter.test(type.cast(resource));
                if ((isMatch && budget.isExhausted()) || ++scannedCount > MAX_SCANNED_EVENTS) {
                    return version + "-" + endIndex;
                }
                if (isMatch) {
                    page.add(type.cast(resource));
                    budget.addRecord(resource);
                }
            }
        }
        return null;
    }

    byte[] createPrefix(@Nullable String station, @Nullable String device) {
        return device != null ? keys.createKey(ANY, device) : keys.createKey(requireNonNullElse(station, ANY), ANY);
    }

    boolean matchesScope(T value, SwitchEventQuery query) {
        return (query.station() == null || query.station().equals(stationGetter.apply(value)))
                && (query.device() == null || query.device().equals(deviceGetter.apply(value)));
    }
}
