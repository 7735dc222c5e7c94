package io.interlock.modelimport;

import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Provides the files of ENTSO-E's conformity models. */
public final class ConformityModels {
    private ConformityModels() {}

    /** Writes the resources whose path matches {@code pattern} to {@code directory}. */
    public static void extractFiles(String pattern, Path directory) throws IOException {
        var connection = (JarURLConnection)
                ConformityModels.class.getResource("/cgmes3-test-models").openConnection();
        connection.setUseCaches(false);
        try (JarFile jar = connection.getJarFile()) {
            for (JarEntry entry : jar.stream()
                    .filter(candidate -> candidate.getName().matches(pattern) && !candidate.isDirectory())
                    .toList()) {
                Files.write(
                        directory.resolve(Path.of(entry.getName()).getFileName()),
                        jar.getInputStream(entry).readAllBytes());
            }
        }
    }
}
