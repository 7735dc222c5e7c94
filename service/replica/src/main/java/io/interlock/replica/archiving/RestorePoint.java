package io.interlock.replica.archiving;

import io.interlock.archive.Archive;
import io.interlock.archive.StoredEntry;
import io.interlock.core.state.log.EntryContent;
import org.jspecify.annotations.Nullable;

/**
 * Where a restore or a forced recovery started a new history.
 *
 * @param firstVersion the first network version of that history
 * @param restoreVersion the network version of {@code restore}, which follows the start of the term
 */
public record RestorePoint(long firstVersion, long restoreVersion, EntryContent.Restore restore) {
    /** Returns whether {@code archive} has entries from {@code firstVersion} on, and is not of this history. */
    boolean replacesEntriesOf(Archive archive) {
        return archive.getLastVersion() >= firstVersion && !isRecordedIn(archive.findEntry(restoreVersion));
    }

    boolean isRecordedIn(@Nullable StoredEntry entry) {
        return entry != null && restore.equals(entry.decodeEntry().restore());
    }
}
