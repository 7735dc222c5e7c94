package io.interlock.replica.archiving;

import io.interlock.archive.Archive;
import io.interlock.archive.StoredEntry;
import io.interlock.core.state.log.EntryContent;

/**
 * Where a restore or a forced recovery started a new history.
 *
 * @param firstVersion the first network version of that history
 * @param restoreVersion the network version of {@code restore}, which follows the start of the term
 */
public record RestorePoint(long firstVersion, long restoreVersion, EntryContent.Restore restore) {
    /** Returns whether {@code archive} has entries from {@code firstVersion} on, and is not of this history. */
    boolean replacesEntriesOf(Archive archive) {
        if (archive.getLastVersion() < firstVersion) {
            return false;
        }
        StoredEntry stored = archive.findEntry(restoreVersion);
        return stored == null || !restore.equals(stored.decodeEntry().restore());
    }
}
