package io.interlock.core.decider;

import static io.interlock.core.api.TagKind.HOLD;
import static io.interlock.core.api.TagKind.PORTABLE_EARTH;
import static io.interlock.core.decider.StateFixtures.assertRefused;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static io.interlock.core.model.Action.CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.model.Position;
import org.junit.jupiter.api.Test;

/** c.bus - t.high.Q0 (open) - t.high = T1 = t.low - t.low.Q0 (open) - c.bus */
class TransformerTagTest {
    private final TestInterlock interlock = new TestInterlock(StateFixtures.createNetwork()
            .addBreaker("t.high.Q0", "c.bus", "t.high", Position.OPEN)
            .addBreaker("t.low.Q0", "c.bus", "t.low", Position.OPEN)
            .addTransformer("T1", "t.high", "t.low")
            .buildDefinition());

    @Test
    void holdsEveryWinding() {
        assertThat(addTag(HOLD, "T1", null).transformer()).isEqualTo("T1");

        assertRefused(interlock.requestPermit("bob", "t.high.Q0", CLOSE), ReasonCode.TAGGED);
        assertRefused(interlock.requestPermit("bob", "t.low.Q0", CLOSE), ReasonCode.TAGGED);
    }

    @Test
    void requiresTheWindingOfAPortableEarth() {
        assertRejected(Rejection.Kind.INVALID, "[t.high, t.low]", () -> addTag(PORTABLE_EARTH, "T1", null));
        assertRejected(Rejection.Kind.INVALID, "winding", () -> addTag(PORTABLE_EARTH, "T1", "c.end"));
        assertRejected(Rejection.Kind.NOT_FOUND, "T2", () -> addTag(PORTABLE_EARTH, "T2", "t.low"));
        assertThat(addTag(PORTABLE_EARTH, "T1", "t.low").node()).isEqualTo("t.low");
    }

    private Tag addTag(TagKind kind, String transformer, String node) {
        return (Tag) interlock.submitRequest(
                "alice",
                new Request.AddTag(null, kind, null, node, null, "oil sample", kind == PORTABLE_EARTH, transformer));
    }
}
