package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class OutdatedProposalTest {
    private static final ModelDefinition MODEL = GridGenerator.generate(3, 1);
    private static final String SENSOR = "S1.132.L1.VT";
    private static final AdminAction RESTRICTION =
            new AdminAction.UpdateUser(new User("alice", List.of(Role.OPERATOR), false, List.of("S1"), false));
    private static final AdminAction DISABLING =
            new AdminAction.UpdateUser(new User("alice", List.of(Role.OPERATOR), true, List.of(), true));

    static Stream<Arguments> listActionPairs() {
        return IntStream.of(FormatLevel.OLDEST_WRITTEN, FormatLevel.NEWEST)
                .boxed()
                .flatMap(level -> Stream.of(
                        Arguments.of(level, RESTRICTION, DISABLING, true),
                        Arguments.of(
                                level,
                                RESTRICTION,
                                new AdminAction.UpdateUser(TestInterlock.createUser("bob", Role.VIEWER)),
                                false),
                        Arguments.of(
                                level,
                                new AdminAction.IssueToken("viewer", "test", Tokens.hashToken("share")),
                                new AdminAction.UpdateUser(TestInterlock.createUser("viewer", Role.ADMINISTRATOR)),
                                true),
                        Arguments.of(
                                level,
                                new AdminAction.SuspendSensor(SENSOR, 3_600),
                                new AdminAction.SuspendSensor(SENSOR, 60),
                                true),
                        Arguments.of(level, createRuleChange(null, null), createRuleChange(null, null), true),
                        Arguments.of(level, createRuleChange(null, "S1.132.L1.Q0"), createRuleChange("S1", null), true),
                        Arguments.of(
                                level, createRuleChange(null, "S1.132.L1.Q0"), createRuleChange("S2", null), false)));
    }

    @ParameterizedTest
    @MethodSource("listActionPairs")
    void appliesAProposalOnlyIfItsSubjectIsUnchanged(
            int level, AdminAction first, AdminAction second, boolean isOutdated) {
        TestInterlock interlock = new TestInterlock(MODEL, RuleModes.DEFAULTS, level);
        AdminChange pending = interlock.proposeChange(first);
        interlock.applyChange(second);
        interlock.startTerm(0);

        assertThat(tryApprove(interlock, pending)).isEqualTo(!isOutdated);
    }

    @Test
    void outdatesAProposalByAChangeThatWasReversedAndByANewModel() {
        TestInterlock interlock = new TestInterlock(MODEL);
        Tag tag = (Tag)
                interlock.submitRequest("alice", new Request.AddTag(null, TagKind.HOLD, null, null, "L1", "test"));
        interlock.submitRequest("bob", new Request.JoinTag(null, tag.id()));
        AdminChange removal = interlock.proposeChange(new AdminAction.RemoveTagOwner(tag.id(), "bob"));
        AdminChange suspension = interlock.proposeChange(new AdminAction.SuspendSensor(SENSOR, 60));

        interlock.submitRequest("bob", new Request.RemoveTag(null, tag.id()));
        interlock.submitRequest("bob", new Request.JoinTag(null, tag.id()));
        assertThat(tryApprove(interlock, removal)).isFalse();
        interlock.approveChange(interlock.proposeModel(MODEL));
        assertThat(tryApprove(interlock, suspension)).isFalse();
    }

    @Test
    void neverAppliesAProposalFromASnapshotOfLevel1() {
        TestInterlock interlock = new TestInterlock(MODEL, RuleModes.DEFAULTS, FormatLevel.OLDEST);
        AdminChange pending = interlock.proposeChange(RESTRICTION);
        interlock.applyChange(DISABLING);
        interlock.reloadFollower();
        interlock.startTerm(0);

        assertThat(tryApprove(interlock, pending)).isFalse();
        assertThat(interlock.getState().getProposedChanges()).isEmpty();
    }

    @Test
    void rejectsAnUpdateThatWasDerivedFromAnEarlierAccount() {
        TestInterlock interlock = new TestInterlock(MODEL);
        User previous = interlock.getState().findUser("alice");
        interlock.applyChange(DISABLING);

        assertThatThrownBy(() -> interlock.proposeChange(new AdminAction.UpdateUser(previous, previous)))
                .hasMessageContaining("differs from previous");
    }

    @Test
    void replicatesTheLiveVoltageThreshold() {
        TestInterlock interlock = new TestInterlock(MODEL);
        AdminChange pending = interlock.proposeChange(new AdminAction.SetLiveVoltage(60));
        interlock.applyChange(new AdminAction.SetLiveVoltage(20));
        interlock.reloadFollower();
        interlock.startTerm(0);

        assertThat(tryApprove(interlock, pending)).isFalse();
        assertThat(interlock.getState().findSettings()).isEqualTo(new GridSettings(20));
        assertThatThrownBy(() -> interlock.proposeChange(new AdminAction.SetLiveVoltage(0)))
                .hasMessageContaining("liveVoltagePercent");
    }

    private static AdminAction createRuleChange(String station, String device) {
        return new AdminAction.SetRuleMode(ReasonCode.LOAD_INTERRUPTION, RuleMode.LOCKED, station, device);
    }

    private static boolean tryApprove(TestInterlock interlock, AdminChange change) {
        try {
            interlock.submitRequest("admin2", new Request.ApproveChange(null, change.id(), Tokens.hashToken("second")));
            return true;
        } catch (RejectedException e) {
            assertThat(e).hasMessageContaining("subject");
            return false;
        }
    }
}
