package io.interlock.replica;

import io.interlock.archive.Archive;
import io.interlock.archive.BackupFile;
import java.io.IOException;
import java.io.OutputStream;

/** A consistent backup that has not been written yet. */
public record Backup(long networkVersion, byte[] snapshot, Archive archive) {
    /** Writes the backup file and closes {@code output}. Blocks. */
    public void writeTo(OutputStream output) throws IOException {
        BackupFile.write(output, networkVersion, snapshot, archive);
    }
}
