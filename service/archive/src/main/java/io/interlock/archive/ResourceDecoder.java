package io.interlock.archive;

import io.interlock.core.api.Resource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the resources of entries, and keeps those of the last large one. A jump of log time ends all issued permits
 * in one entry, and their holders then dispatch them one by one. Thread-safe.
 */
final class ResourceDecoder {
    private static final int MIN_CACHED_RESOURCE_COUNT = 16;

    private volatile @Nullable DecodedEntry cached;

    /** The hash identifies an entry even after a forced recovery has reused its version. */
    private record DecodedEntry(byte[] hash, List<Resource> resources) {}

    List<Resource> decodeResources(StoredEntry entry) {
        DecodedEntry previous = cached;
        if (previous != null && Arrays.equals(previous.hash(), entry.hash())) {
            return previous.resources();
        }
        List<Resource> resources = entry.decodeEntry().listResources();
        if (resources.size() >= MIN_CACHED_RESOURCE_COUNT) {
            cached = new DecodedEntry(entry.hash(), resources);
        }
        return resources;
    }
}
