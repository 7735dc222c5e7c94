package io.interlock.archive;

import io.interlock.archive.store.KeyValueStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of decisions. Each key ends with a wall time and the network version. The time is 0 except in the index by
 * time, so that a step of a wall clock does not reorder the other indexes.
 */
final class DecisionIndex {
    /** Bounds the work for one page when few decisions match. */
    private static final int MAX_SCANNED_ROWS = 10_000;

    private DecisionIndex() {}

    static List<byte[]> createKeys(Decision decision, long networkVersion) {
        return Stream.of(
                        appendTime(Keys.DECISION_BY_TIME.createKey(), decision.wallTimeMs()),
                        appendTime(Keys.DECISION_BY_VERSION.createKey(), 0),
                        appendTime(Keys.DECISION_BY_USER.createKey(decision.user()), 0),
                        appendTime(Keys.DECISION_BY_STATION.createKey(decision.station()), 0),
                        appendTime(Keys.DECISION_BY_DEVICE.createKey(decision.device()), 0))
                .map(prefix -> Keys.appendNumber(prefix, networkVersion))
                .toList();
    }

    static DecisionPage searchDecisions(
            KeyValueStore store, DecisionQuery query, LongFunction<Decision> decisionLoader) {
        byte[] prefix = selectPrefix(query);
        byte[] lowKey = appendTime(prefix, Objects.requireNonNullElse(query.fromTimeMs(), 0L));
        byte[] highKey = appendTime(prefix, Objects.requireNonNullElse(query.toTimeMs(), Long.MAX_VALUE));
        if (query.cursor() != null) {
            byte[] suffix = HexFormat.of().parseHex(query.cursor());
            byte[] cursorKey = ByteBuffer.allocate(prefix.length + suffix.length)
                    .put(prefix)
                    .put(suffix)
                    .array();
            highKey = Arrays.compareUnsigned(cursorKey, highKey) < 0 ? cursorKey : highKey;
        }
        List<Decision> decisions = new ArrayList<>();
        PageBudget budget = new PageBudget(query.limit());
        List<byte[]> scannedKeys = new ArrayList<>();
        if (Arrays.compareUnsigned(lowKey, highKey) < 0) {
            store.scan(lowKey, highKey, KeyValueStore.Order.DESCENDING, row -> {
                scannedKeys.add(row.key());
                Decision decision = decisionLoader.apply(Keys.readNumber(row.key(), 0));
                if (query.matchesFilters(decision)) {
                    decisions.add(decision);
                    budget.addRecord(decision);
                }
                return !budget.isExhausted() && scannedKeys.size() < MAX_SCANNED_ROWS;
            });
        }
        if (!budget.isExhausted() && scannedKeys.size() < MAX_SCANNED_ROWS) {
            return new DecisionPage(decisions, null, Map.of());
        }
        byte[] lastKey = scannedKeys.getLast();
        return new DecisionPage(decisions, HexFormat.of().formatHex(lastKey, prefix.length, lastKey.length), Map.of());
    }

    private static byte[] selectPrefix(DecisionQuery query) {
        if (query.fromTimeMs() != null || query.toTimeMs() != null) {
            return Keys.DECISION_BY_TIME.createKey();
        }
        return selectPrefix(query.station(), query.device(), query.user());
    }

    /** Returns the most selective prefix that is followed by a version alone. */
    static byte[] createLogOrderPrefix(@Nullable String station, @Nullable String device, @Nullable String user) {
        return appendTime(selectPrefix(station, device, user), 0);
    }

    private static byte[] selectPrefix(@Nullable String station, @Nullable String device, @Nullable String user) {
        if (device != null) {
            return Keys.DECISION_BY_DEVICE.createKey(device);
        }
        if (station != null) {
            return Keys.DECISION_BY_STATION.createKey(station);
        }
        return user != null ? Keys.DECISION_BY_USER.createKey(user) : Keys.DECISION_BY_VERSION.createKey();
    }

    private static byte[] appendTime(byte[] prefix, long timeMs) {
        return Keys.appendNumber(prefix, Math.max(0, timeMs));
    }
}
