package io.interlock.archive;

import io.interlock.core.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The backup format: a gzip stream of a magic number, the format version, and length-prefixed blocks. The first block
 * is the state snapshot, the others are the archive's entries up to that state, and an empty block ends the file.
 */
public final class BackupFile {
    private static final int MAGIC = 0x494C4B42; // "ILKB"
    private static final int FORMAT_VERSION = 1;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_BLOCK_BYTES = 1 << 30;

    private BackupFile() {}

    /** Writes a backup and closes {@code output}. {@code archive} must be complete up to {@code networkVersion}. */
    public static void write(OutputStream output, long networkVersion, byte[] snapshot, Archive archive)
            throws IOException {
        try (DataOutputStream data =
                new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(output, BUFFER_BYTES)))) {
            data.writeInt(MAGIC);
            data.writeInt(FORMAT_VERSION);
            writeBlock(data, snapshot);
            archive.scanEntries(0, entry -> {
                boolean isIncluded = entry.networkVersion() <= networkVersion;
                if (isIncluded) {
                    writeBlock(data, entry.payload());
                }
                return isIncluded;
            });
            data.writeInt(0);
        }
    }

    /** Fills the empty {@code archive} from a backup, and returns the state snapshot. */
    public static byte[] read(InputStream input, Archive archive) {
        try (DataInputStream data =
                new DataInputStream(new BufferedInputStream(new GZIPInputStream(input, BUFFER_BYTES)))) {
            if (data.readInt() != MAGIC) {
                throw new IOException("the file is not an interlock backup");
            }
            int formatVersion = data.readInt();
            if (formatVersion != FORMAT_VERSION) {
                throw new IOException("format version is " + formatVersion + ", expected " + FORMAT_VERSION);
            }
            byte[] snapshot = readBlock(data);
            for (byte[] payload = readBlock(data); payload.length > 0; payload = readBlock(data)) {
                archive.appendEncoded(List.of(payload));
            }
            // Reading to the end verifies the gzip checksum.
            if (data.read() >= 0) {
                throw new IOException("data follows the end marker");
            }
            archive.sync();
            return snapshot;
        } catch (IOException e) {
            throw new InvalidInputException(
                    "invalid backup: " + (e instanceof EOFException ? "the file is truncated" : e.getMessage()), e);
        }
    }

    private static void writeBlock(DataOutputStream data, byte[] block) {
        try {
            data.writeInt(block.length);
            data.write(block);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readBlock(DataInputStream data) throws IOException {
        int length = data.readInt();
        if (length < 0 || length > MAX_BLOCK_BYTES) {
            throw new IOException("block length " + length + " is outside 0 to " + MAX_BLOCK_BYTES);
        }
        byte[] block = data.readNBytes(length);
        if (block.length < length) {
            throw new EOFException();
        }
        return block;
    }
}
