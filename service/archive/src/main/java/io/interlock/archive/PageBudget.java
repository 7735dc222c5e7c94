package io.interlock.archive;

import io.interlock.core.api.Resource;
import io.interlock.protocol.codec.Json;

/** Ends a page at a count of records or at a size, because users' texts can make one record large. */
final class PageBudget {
    private static final int MAX_JSON_BYTES = 4 << 20;

    private int remainingCount;
    private long byteCount;

    PageBudget(int maxCount) {
        remainingCount = maxCount;
    }

    void addRecord(Resource record) {
        remainingCount--;
        byteCount += Json.write(record).length;
    }

    boolean isExhausted() {
        return remainingCount <= 0 || byteCount >= MAX_JSON_BYTES;
    }
}
