package io.interlock.loadflowcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.powsybl.cgmes.conversion.CgmesImport;
import com.powsybl.commons.datasource.DirectoryDataSource;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.impl.NetworkFactoryImpl;
import io.interlock.core.api.Reason;
import io.interlock.loadflowcheck.OpeningComparison.Opening;
import io.interlock.modelimport.ConformityModels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every opening of a public grid, against PowSyBl Open Load Flow. Svedala and Espheim are ENTSO-E's ReliCapGrid models, from
 * PowSyBl's conformity artifact. {@code -Dloading.grids=A,B} adds MATPOWER cases or CGMES directories, and {@code -Dloading.times=true} prints timings instead.
 */
class AcLoadFlowTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"Svedala", "Espheim"})
    void agreesOnReliCapGrid(String name) throws IOException {
        ConformityModels.extractFiles("relicap-grid/Grid/(IGM_" + name + "/[^/]*|.*Boundary_merged.xml)", directory);
        assertAgreement(name, readCgmes(directory));
    }

    static Stream<String> listFurtherGrids() {
        return Stream.of(System.getProperty("loading.grids").split(","));
    }

    @ParameterizedTest
    @MethodSource("listFurtherGrids")
    @EnabledIfSystemProperty(named = "loading.grids", matches = ".+")
    void agreesOnFurtherGrid(Path input) throws IOException {
        assertAgreement(
                input.getFileName().toString(),
                Files.isDirectory(input) ? readCgmes(input) : MatpowerCase.readNetwork(input));
    }

    private static Network readCgmes(Path input) {
        Properties parameters = new Properties();
        parameters.setProperty("iidm.import.cgmes.cgm-with-subnetworks", "false");
        return new CgmesImport().importData(new DirectoryDataSource(input, ""), new NetworkFactoryImpl(), parameters);
    }

    private void assertAgreement(String name, Network network) {
        OpeningComparison comparison = new OpeningComparison(network, directory);
        if (Boolean.getBoolean("loading.times")) {
            System.out.println(name + ": " + comparison.measureTimes());
            return;
        }
        List<Opening> openings = comparison.compareOpenings();
        List<Opening> overloading = select(openings, opening -> opening.newLoading() > 1.1);
        List<Opening> unsolved = select(openings, opening -> Double.isNaN(opening.newLoading()));
        List<Opening> harmless = select(openings, opening -> opening.addedLoading() < 0.9);
        List<Opening> needless = select(harmless, Opening::isRefusedForOverload);
        System.out.printf(
                "%s: %d openings; %d over 110%%, %d of them refused by this rule; %d without a solution; %d under 90%%, %d of them refused and %d warned of%n",
                name,
                openings.size(),
                overloading.size(),
                select(overloading, Opening::isRefusedForOverload).size(),
                unsolved.size(),
                harmless.size(),
                needless.size(),
                select(harmless, AcLoadFlowTest::hasRiskNote).size());
        select(overloading, opening -> !opening.isRefusedForOverload())
                .forEach(opening -> System.out.printf(
                        "  %s takes %s to %.0f%%: %s %s%n",
                        opening.name(),
                        opening.branch(),
                        100 * opening.newLoading(),
                        opening.preview().reasons().stream().map(Reason::code).toList(),
                        opening.preview().notes()));

        assertThat(overloading).isNotEmpty();
        assertThat(Stream.concat(overloading.stream(), unsolved.stream())
                        .filter(opening -> opening.preview().reasons().isEmpty() && !hasRiskNote(opening))
                        .map(Opening::name))
                .as("openings without a reason or a note")
                .isEmpty();
        assertThat(openings.stream()
                        .flatMap(opening -> opening.preview().notes().stream())
                        .filter(note -> note.contains("not checked")))
                .isEmpty();
        assertThat(needless.size()).isLessThanOrEqualTo(harmless.size() * 2 / 100);
    }

    private static boolean hasRiskNote(Opening opening) {
        return opening.preview().notes().stream()
                .anyMatch(note -> note.contains("may collapse")
                        || note.contains("may overload")
                        || note.contains("at its limit"));
    }

    private static List<Opening> select(List<Opening> openings, Predicate<Opening> condition) {
        return openings.stream().filter(condition).toList();
    }
}
