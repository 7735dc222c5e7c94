package io.interlock.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.DecisionQuery;
import io.interlock.archive.History;
import io.interlock.archive.audit.StateReplayer;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.console.view.GridView;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Reason;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.state.ModelCache;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.protocol.http.StationColoring;
import io.interlock.systemtests.harness.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Replays the archive and history that a replica of release 2.0.0 wrote on {@link PromiseGrid}: holds, trips, releases, an
 * order, an override and a silent station. {@code station-colorings.jsonl} has what its API showed meanwhile.
 */
class Release2RecordsTest {
    private static final Path FIXTURE = Path.of("src/test/fixtures/format-2");

    private final Archive archive = new Archive(RocksDbStore.openReadOnly(FIXTURE.resolve(Archive.DIRECTORY_NAME)));
    private final History history = new History(
            RocksDbStore.openReadOnly(FIXTURE.resolve(History.DIRECTORY_NAME)), Duration.ofDays(1), Long.MAX_VALUE);
    private final StateReplayer replayer = new StateReplayer(history, new ModelCache(ModelCodec::decodeModel));

    @AfterEach
    void closeStores() {
        archive.close();
        history.close();
    }

    @Test
    void replaysTheStatesThatTheReleaseShowed() throws IOException {
        List<String> lines = Files.readAllLines(FIXTURE.resolve("station-colorings.jsonl"));
        assertThat(lines).hasSize(19);
        for (String line : lines.reversed()) {
            StationColoring expected = Json.read(line.getBytes(UTF_8), StationColoring.class);

            StationColoring replayed = replayer.queryState(
                    expected.networkVersion(), state -> new GridView(state).getStation(expected.station()));

            assertThat(replayed)
                    .usingRecursiveComparison()
                    .ignoringFields("trips")
                    .isEqualTo(expected);
        }
    }

    @Test
    void previewsEachCommandWithItsLoggedOutcome() {
        List<Decision> decisions = archive.searchDecisions(DecisionQuery.ALL).decisions();
        assertThat(decisions).hasSize(10);
        for (Decision decision : decisions) {
            WhatIfRequest request = new WhatIfRequest(
                    decision.device(),
                    decision.action(),
                    decision.synchronize(),
                    decision.permit() == null ? null : decision.permit().overrideId(),
                    false);

            WhatIfResult result = replayer.queryState(
                    decision.networkVersion(), state -> StateQueries.previewCommand(state, request));

            // Later evaluators omit a conflict beside a locked rule, so only the first reason is stable.
            assertThat(result.reasons().stream().map(Reason::code).findFirst())
                    .as("%s", decision)
                    .isEqualTo(decision.reasons().stream().map(Reason::code).findFirst());
        }
    }

    @Test
    void derivesTheSameArchiveFromTheLogAndAJournalFromTheArchive() {
        assertThat(Cli.runSuccessfully("audit", "verify", "--data", FIXTURE))
                .contains("10 archived", "0 outside", "Mismatches: 0");
        assertThat(Cli.runSuccessfully("audit", "journal", "--data", FIXTURE))
                .contains(
                        "\"RELEASE\",\"WITHDRAWN\",\"operator2\"",
                        "Justification: conductor down",
                        "Justification: line patrolled",
                        "\"ORDER\",\"COMPLETED\"",
                        "\"ALARM\",\"ACKNOWLEDGED\",\"operator1\"",
                        "\"OVERRIDE\",\"CONSUMED\"");
    }
}
