package io.interlock.modelimport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.overlay.OverlayFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;

/** Writes input files into a temporary directory and imports them. */
abstract class ImportTestBase {
    @TempDir
    Path directory;

    static ModelImporter.Result importPath(Path input) {
        return ModelImporter.importModel(input, ImportOptions.DEFAULTS, line -> {});
    }

    static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    static Switch getSwitch(ModelImporter.Result result, String id) {
        return result.model().getSwitch(result.model().getPoints().requireIndex(id));
    }

    static int getSection(ModelImporter.Result result, String node) {
        return result.model().getNodeSection(result.model().getNodes().requireIndex(node));
    }

    static List<String> getSourceNodes(ModelImporter.Result result) {
        return result.model().getDefinition().sources().stream()
                .map(Source::node)
                .toList();
    }

    static Map<String, EquipmentRole> getRoles(ModelImporter.Result result) {
        return result.report().equipment().stream()
                .collect(Collectors.toMap(ImportReport.Mapping::id, ImportReport.Mapping::role));
    }

    static List<String> getWarnedIds(ModelImporter.Result result, ImportWarning code) {
        return result.report().warnings().stream()
                .filter(warning -> warning.code() == code)
                .flatMap(warning -> warning.elements().stream())
                .toList();
    }

    Path writeFile(String name, byte[] content) {
        try {
            return Files.write(directory.resolve(name), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ModelImporter.Result importXml(String xml) {
        return importPath(writeFile("input.xml", encodeText(xml)));
    }

    ModelImporter.Result importWithOverlay(String xml, String... rows) {
        Path overlayFile = writeFile(
                "overlay.csv", encodeText("setting,id,class,value,terminal,new_id\n" + String.join("\n", rows)));
        return ModelImporter.importModel(
                writeFile("input.xml", encodeText(xml)),
                new ImportOptions(false, false, OverlayFiles.readRows(overlayFile)),
                line -> {});
    }

    static String readTappedLine() {
        try (InputStream input = ImportTestBase.class.getResourceAsStream("/tapped-line.xiidm")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void assertRefused(String name, byte[] content, String... expectedTexts) {
        Path file = writeFile(name, content);
        assertThatThrownBy(() -> importPath(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(expectedTexts);
    }

    void assertXmlRefused(String xml, String... expectedTexts) {
        assertRefused("input.xml", encodeText(xml), expectedTexts);
    }
}
