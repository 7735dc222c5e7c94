package io.interlock.modelimport.input;

import io.interlock.core.ControlCharacters;
import io.interlock.core.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/**
 * The XML documents of a file or directory, with archives expanded into temporary files that {@link #close} deletes.
 * Entry names are used in messages only, never as paths.
 */
public final class ExpandedInput implements AutoCloseable {
    private static final long MAX_TOTAL_BYTES = 2L << 30;
    private static final long MIN_EXPANSION_LIMIT_BYTES = 64L << 20;
    private static final int MAX_EXPANSION_RATIO = 200;
    private static final int MAX_FILE_COUNT = 10_000;
    private static final int MAX_ARCHIVE_DEPTH = 4;
    private static final int DECOMPRESSOR_MEMORY_LIMIT_KIB = 128 << 10;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final String ZIP_EXTENSION = "zip";
    private static final Set<String> XML_EXTENSIONS = Set.of("xml", "rdf", "xiidm", "iidm");
    private static final Map<String, String> COMPRESSORS_BY_EXTENSION = Map.of(
            "gz", CompressorStreamFactory.GZIP, "bz2", CompressorStreamFactory.BZIP2, "xz", CompressorStreamFactory.XZ);

    private final List<Document> documents = new ArrayList<>();
    private final List<String> skippedNames = new ArrayList<>();
    private final List<Path> temporaryFiles = new ArrayList<>();
    private long inputBytes;
    private long expandedBytes;
    private int fileCount;

    /** Adds a file, or all files below a directory. */
    public void addPath(Path path) {
        if (!Files.isDirectory(path) && !Files.isRegularFile(path)) {
            throw new InvalidInputException("cannot read " + path + ": no such file or directory");
        }
        try (Stream<Path> paths = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : paths.filter(entry -> !Files.isDirectory(entry))
                    .limit(MAX_FILE_COUNT + 1L)
                    .sorted()
                    .toList()) {
                if (file.equals(path) || acceptName(file.toString())) {
                    addInputFile(file);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw new InvalidInputException("cannot read " + path + ": " + e, e);
        }
    }

    public List<Document> getDocuments() {
        return List.copyOf(documents);
    }

    /** Returns the files whose extension indicates neither XML nor an archive. */
    public List<String> getSkippedNames() {
        return List.copyOf(skippedNames);
    }

    @Override
    public void close() {
        try {
            for (Path file : temporaryFiles) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean acceptName(String name) {
        if (++fileCount > MAX_FILE_COUNT) {
            throw new InvalidInputException(name + ": the input exceeds the limit of " + MAX_FILE_COUNT + " files");
        }
        String extension = getExtension(name);
        boolean isMacOsMetadata = name.startsWith("._", name.lastIndexOf('/') + 1);
        boolean accepted = !isMacOsMetadata
                && (XML_EXTENSIONS.contains(extension)
                        || extension.equals(ZIP_EXTENSION)
                        || COMPRESSORS_BY_EXTENSION.containsKey(extension));
        if (!accepted) {
            skippedNames.add(name);
        }
        return accepted;
    }

    private void addInputFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException("cannot read " + file + ": not a regular file");
        }
        inputBytes += Files.size(file);
        if (inputBytes > MAX_TOTAL_BYTES) {
            throw new InvalidInputException(file + ": the input exceeds the limit of " + MAX_TOTAL_BYTES + " bytes");
        }
        expandFile(file.toString(), file, 0);
    }

    private void expandFile(String name, Path file, int depth) {
        if (depth > MAX_ARCHIVE_DEPTH) {
            throw new InvalidInputException(
                    name + ": archives are nested more than " + MAX_ARCHIVE_DEPTH + " levels deep");
        }
        String extension = getExtension(name);
        String compressor = COMPRESSORS_BY_EXTENSION.get(extension);
        try {
            if (extension.equals(ZIP_EXTENSION)) {
                expandZip(name, file, depth);
            } else if (compressor != null) {
                expandFile(name.substring(0, name.lastIndexOf('.')), decompressFile(name, file, compressor), depth + 1);
            } else {
                documents.add(new Document(name, file));
            }
        } catch (IOException e) {
            String cause = Objects.requireNonNullElse(e.getMessage(), "unexpected end of file");
            throw new InvalidInputException(
                    name + ": cannot expand the archive, which may be truncated or corrupt: " + cause, e);
        }
    }

    /** Uses the central directory, because a sequential reader accepts an archive that is truncated between entries. */
    private void expandZip(String name, Path file, int depth) throws IOException {
        // ISO 8859-1 decodes every entry name; a name with the UTF-8 flag is still read as UTF-8.
        try (ZipFile zip = new ZipFile(file.toFile(), StandardCharsets.ISO_8859_1)) {
            for (ZipEntry entry : zip.stream()
                    .filter(candidate -> !candidate.isDirectory())
                    .limit(MAX_FILE_COUNT + 1L)
                    .toList()) {
                String entryName = name + "/" + ControlCharacters.replaceWithQuestionMarks(entry.getName());
                if (!acceptName(entryName)) {
                    continue;
                }
                // ZipFile does not verify checksums.
                try (CheckedInputStream content = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                    Path copy = copyToTemporaryFile(entryName, content);
                    if (content.getChecksum().getValue() != entry.getCrc()) {
                        throw new ZipException(entryName + " has a wrong checksum");
                    }
                    expandFile(entryName, copy, depth + 1);
                }
            }
        }
    }

    private Path decompressFile(String name, Path file, String compressor) throws IOException {
        CompressorStreamFactory factory = new CompressorStreamFactory(true, DECOMPRESSOR_MEMORY_LIMIT_KIB);
        try (InputStream compressed = new BufferedInputStream(Files.newInputStream(file));
                InputStream content = factory.createCompressorInputStream(compressor, compressed)) {
            return copyToTemporaryFile(name, content);
        }
    }

    private Path copyToTemporaryFile(String name, InputStream content) throws IOException {
        long limitBytes = Math.clamp(inputBytes * MAX_EXPANSION_RATIO, MIN_EXPANSION_LIMIT_BYTES, MAX_TOTAL_BYTES);
        Path file = Files.createTempFile("interlock-import", ".tmp");
        temporaryFiles.add(file);
        byte[] buffer = new byte[BUFFER_BYTES];
        try (OutputStream output = Files.newOutputStream(file)) {
            for (int length = content.read(buffer); length >= 0; length = content.read(buffer)) {
                expandedBytes += length;
                if (expandedBytes > limitBytes) {
                    throw new InvalidInputException(name + ": the expanded data exceeds the limit of " + limitBytes
                            + " bytes for an input of " + inputBytes + " bytes");
                }
                output.write(buffer, 0, length);
            }
        }
        return file;
    }

    private static String getExtension(String name) {
        int dotIndex = name.lastIndexOf('.');
        return dotIndex < 0 ? "" : name.substring(dotIndex + 1).toLowerCase(Locale.ROOT);
    }
}
