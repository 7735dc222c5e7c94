package io.interlock.modelimport.input;

import java.nio.file.Path;

/**
 * An uncompressed input file.
 *
 * @param name the name for messages, which includes the enclosing archives
 */
public record Document(String name, Path file) {}
