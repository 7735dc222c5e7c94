package io.interlock.modelimport;

import static io.interlock.modelimport.CimDocumentBuilder.CGMES_3_0;
import static io.interlock.modelimport.CimDocumentBuilder.createTwoStations;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.modelimport.assembly.ImportWarning;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputLimitsTest extends ImportTestBase {
    private final String xml = createTwoStations(CGMES_3_0).buildXml();

    @Test
    void readsNestedZipAndReportsSkippedFiles() throws IOException {
        byte[] archive = createZip(Map.of(
                "profiles/EQ.ZIP",
                createZip(Map.of("../EQ.xml", encodeText(xml))),
                "notes.txt",
                new byte[1],
                "__MACOSX/._EQ.xml",
                new byte[1],
                "manifest.xml",
                encodeText("<manifest/>")));
        var result = importPath(writeFile("input.zip", archive));
        assertThat(result.model().getDefinition())
                .isEqualTo(importXml(xml).model().getDefinition());
        assertThat(getWarnedIds(result, ImportWarning.FILE_SKIPPED)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"gz,gz", "bz2,bzip2", "xz,xz"})
    void readsCompressedFileAndRefusesItsTruncation(String extension, String compressor) throws IOException {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        try (OutputStream output = new CompressorStreamFactory().createCompressorOutputStream(compressor, buffer)) {
            output.write(encodeText(xml));
        }
        String name = "input.xml." + extension;
        assertThat(importPath(writeFile(name, buffer.toByteArray())).model().getSwitchCount())
                .isEqualTo(1);
        for (int length = 0; length < buffer.size(); length += 7) {
            assertRefused(name, Arrays.copyOf(buffer.toByteArray(), length), name, "truncated");
        }
    }

    @Test
    void refusesEveryTruncationOfZip() throws IOException {
        byte[] archive = createZip(
                Map.of("EQ.xml", encodeText(xml), "SSH.xml", encodeText(new CimDocumentBuilder(CGMES_3_0).buildXml())));
        for (int length = 0; length < archive.length; length++) {
            assertRefused("input.zip", Arrays.copyOf(archive, length), "input.zip", "truncated");
        }
    }

    @Test
    void neverImportsDifferentModelFromCorruptZip() throws IOException {
        ModelDefinition expected = importXml(xml).model().getDefinition();
        MutationFuzzer.fuzzDecoder(
                createZip(Map.of("EQ.xml", encodeText(xml))),
                content -> assertThat(importPath(writeFile("input.zip", content))
                                .model()
                                .getDefinition())
                        .isEqualTo(expected));
    }

    @Test
    void refusesExcessiveExpansion() throws IOException {
        assertRefused(
                "input.zip", createZip(Map.of("EQ.xml", new byte[65 << 20])), "input.zip/EQ.xml", "exceeds the limit");
    }

    @Test
    void refusesDeeplyNestedArchives() throws IOException {
        byte[] archive = createZip(Map.of("EQ.xml", encodeText(xml)));
        for (int depth = 0; depth < 4; depth++) {
            archive = createZip(Map.of("inner.zip", archive));
        }
        assertRefused("input.zip", archive, "nested more than 4");
    }

    @Test
    void refusesTooManyEntries() throws IOException {
        Map<String, byte[]> entries = IntStream.rangeClosed(0, 10_000)
                .boxed()
                .collect(Collectors.toMap(index -> index + ".txt", index -> new byte[0]));
        assertRefused("input.zip", createZip(entries), "limit of 10000 files");
    }

    @Test
    void refusesExternalEntity() {
        Path entityFile = writeFile("entity.txt", encodeText("132"));
        assertXmlRefused(
                "<!DOCTYPE r [<!ENTITY kv SYSTEM \"" + entityFile.toUri() + "\">]>" + xml.replace("132", "&kv;"),
                "DOCTYPE");
    }

    @Test
    void refusesMalformedOrOversizedXml() {
        assertXmlRefused("", "input.xml", "malformed XML");
        assertXmlRefused(xml.substring(0, xml.length() - 10), "input.xml, line", "malformed XML");
        assertXmlRefused(xml.replace("132", "1".repeat(5 << 20)), "exceeds the limit");
        assertXmlRefused(xml.replace("</cim:Substation>", "<a>".repeat(100)), "nested more than 64");
        assertXmlRefused("<html/>", "found 0 CGMES and 0 IIDM files");
    }

    private static byte[] createZip(Map<String, byte[]> entries) throws IOException {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(buffer)) {
            for (var entry : new TreeMap<>(entries).entrySet()) {
                ZipEntry header = new ZipEntry(entry.getKey());
                header.setTime(0);
                zip.putNextEntry(header);
                zip.write(entry.getValue());
            }
        }
        return buffer.toByteArray();
    }
}
