package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Permit;
import io.interlock.protocol.codec.BinaryCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PermitMovementTest {
    /** The history opens one breaker twice, the second time at a silent station. Both permits are COMPLETED. */
    @Test
    void findsNoMovementForTheOpeningOfAnOpenBreaker() throws IOException {
        Archive archive =
                ArchivedRun.createArchive(RecordedHistory.readFile(
                                Path.of("src/test/fixtures/format-level-3/cancelled-order-invents-movement.gz"))
                        .steps()
                        .stream()
                        .filter(step -> step.archiveEntry().length > 0)
                        .map(step -> BinaryCodec.decode(step.archiveEntry(), ArchiveEntry.class))
                        .toList());
        List<Permit> permits = archive.searchDecisions(DecisionQuery.ALL).decisions().reversed().stream()
                .filter(decision -> decision.permit() != null)
                .map(decision -> archive.findEndedPermit(decision.permitId()))
                .toList();

        assertThat(permits).hasSize(2);
        assertThat(archive.findMovementDuring(permits.getFirst()).permitId())
                .isEqualTo(permits.getFirst().id());
        assertThat(archive.findMovementDuring(permits.getLast())).isNull();
    }
}
