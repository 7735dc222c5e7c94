package io.interlock.protocol.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code nextCursor} is null on the last page. A page may have fewer records than its limit, or none, and still have one. */
public record JournalPage(
        List<JournalRecord> records, @Nullable String nextCursor) {}
