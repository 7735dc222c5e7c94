package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.store.MemoryStore;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.TagKind;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.protocol.codec.Json;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageBudgetTest {
    @Test
    void splitsLargeRefusalsIntoPagesWithoutLosingOne() {
        TestInterlock interlock = new TestInterlock(new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.OPEN)
                .buildDefinition());
        for (int index = 0; index < 100; index++) {
            interlock.submitRequest(
                    "alice",
                    new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "Q0", null, null, index + "x".repeat(1_990)));
        }
        Archive archive = new Archive(new MemoryStore());
        List<String> expectedIds = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            Receipt receipt = interlock
                    .getDecider()
                    .decideRequest(new Submission(
                            "alice", new Request.Command("key" + index, "Q0", Action.CLOSE, false, null, false)));
            archive.append(List.of(new ArchiveEntry(interlock.getState().getVersion(), 0, receipt, List.of(), null)));
            expectedIds.addFirst(((Decision) receipt.reply()).decisionId());
        }

        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            DecisionPage page =
                    archive.searchDecisions(new DecisionQuery(null, null, null, null, null, null, 1_000, cursor));
            assertThat(Json.write(page).length).isLessThan(5 << 20);
            page.decisions().forEach(decision -> ids.add(decision.decisionId()));
            cursor = page.nextCursor();
        } while (cursor != null);

        assertThat(ids).isEqualTo(expectedIds);
    }
}
