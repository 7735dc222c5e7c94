package io.interlock.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Decision;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Event;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.Tokens;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.generator.GridGenerator;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class StateEncodingTest {
    private final ModelDefinition definition = GridGenerator.generate(3, 1);

    @Test
    void replaysADecodedLogThroughDecodedSnapshots() {
        TestInterlock interlock = createHistory();
        InterlockState replica = new InterlockState(interlock.getModels());
        for (LogEntry entry : interlock.getEntries()) {
            LogEntry decoded = assertRoundTrip(entry, LogEntry.class);
            assertThat(DecisionVerifier.findMismatch(replica, decoded)).isNull();
            replica.applyEntry(decoded, decoded.term()).events().forEach(event -> assertRoundTrip(event, Event.class));
            replica = InterlockState.fromSnapshot(
                    assertRoundTrip(replica.createSnapshot(), StateSnapshot.class), interlock.getModels());
        }
        assertThat(replica.createSnapshot()).isEqualTo(interlock.getState().createSnapshot());
    }

    @Test
    void decodesAModelAndRejectsDamagedContent() {
        EncodedModel model = ModelCodec.encodeModel(definition);
        assertThat(ModelCodec.decodeModel(model)).isEqualTo(definition);
        MutationFuzzer.fuzzDecoder(
                Base64.getDecoder().decode(model.content()),
                bytes -> ModelCodec.decodeModel(
                        new EncodedModel(model.hash(), Base64.getEncoder().encodeToString(bytes))));
    }

    private TestInterlock createHistory() {
        TestInterlock interlock = new TestInterlock(definition);
        interlock.executeInField(interlock.requestAndDispatch("S1.132.L1.Q0", Action.OPEN));
        interlock.requestAndDispatch("S1.132.L1.Q9", Action.OPEN);
        Decision refusal = interlock.requestPermit("alice", "S1.33.F1.Q0", Action.OPEN);
        RuleOverride override = (RuleOverride)
                interlock.submitRequest("alice", new Request.RequestOverride(null, refusal.decisionId(), "test"));
        interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));
        interlock.requestPermit("alice", refusal.device(), Action.OPEN, override.id());
        interlock.submitRequest("alice", new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, null, "L2", "test"));
        interlock.submitRequest("alice", new Request.IssueOwnToken(null, "test", Tokens.hashToken("secret")));
        interlock.submitRequest("alice", new Request.NoOperation(null));
        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.EARTH_SPREAD, RuleMode.LOCKED, "S1", null));
        interlock.applyChange(new AdminAction.CreateUser(TestInterlock.createUser("dave", Role.VIEWER)));
        interlock.applyChange(new AdminAction.SuspendSensor("S1.132.L1.VT", 60));
        interlock.approveChange(interlock.proposeModel(definition));
        interlock.advanceTime(5_000, "S2");
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        return interlock;
    }

    private static <T> T assertRoundTrip(T value, Class<T> type) {
        T decoded = BinaryCodec.decode(BinaryCodec.encode(value), type);
        assertThat(decoded).isEqualTo(value);
        return decoded;
    }
}
