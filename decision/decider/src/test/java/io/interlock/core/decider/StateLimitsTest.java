package io.interlock.core.decider;

import static io.interlock.core.api.Rejection.Kind.CONFLICT;
import static io.interlock.core.api.Rejection.Kind.INVALID;
import static io.interlock.core.decider.StateFixtures.assertAccepted;
import static io.interlock.core.decider.StateFixtures.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.request.RequestLimits;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.table.Quota;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** No user can make the replicated state grow without a bound, or use up what other users need. */
class StateLimitsTest {
    private static final String LONG_TEXT = "x".repeat(DecisionContext.MAX_TEXT_LENGTH);
    private static final int SPARE_COUNT = 100;

    private final TestInterlock interlock = createInterlock();

    @Test
    void limitsBlankAndIgnoredFields() {
        String spaces = " ".repeat(DecisionContext.MAX_TEXT_LENGTH + 1);
        AdminChange change = interlock.proposeChange(new AdminAction.SuspendSensor("a.VT", 60));
        assertRejected(
                INVALID,
                "tokenShareHash has 2001 characters",
                () -> interlock.submitRequest("admin2", new Request.ApproveChange(null, change.id(), spaces)));
        assertRejected(
                INVALID,
                "stations has 20001 elements",
                () -> interlock.proposeChange(createUserCreation(RequestLimits.MAX_LIST_SIZE + 1)));
    }

    @Test
    void recordsAnAppliedEarthWhenTagsAreExhausted() {
        assertLimitReached("tags of user 'alice'", 5_000, index -> addHold("alice", "spare" + index % SPARE_COUNT));
        interlock.reloadFollower();
        interlock.startTerm(0);
        assertRejected(CONFLICT, "tags of user 'alice'", () -> addHold("alice", "c.end"));

        addHold("bob", "c.end");
        for (String user : List.of("alice", "bob")) {
            interlock.submitRequest(
                    user, new Request.AddTag(null, TagKind.PORTABLE_EARTH, null, "a.spur", null, "on", true, null));
        }
        for (Tag tag : interlock.getState().getTags().subList(0, 2)) {
            interlock.submitRequest("alice", new Request.RemoveTag(null, tag.id()));
        }
        assertThat(addHold("alice", "c.end").owners()).containsExactly("alice");
    }

    @Test
    void limitsTheTagsOfOneSectionButAdmitsAnotherUser() {
        assertLimitReached("100 HOLD tags", 101, index -> addHold("alice", "c.end"));
        assertThat(addHold("bob", "c.end").owners()).containsExactly("bob");
    }

    @Test
    void limitsTheOverridesOfOneUserUntilTheyExpire() {
        Decision refusal = interlock.requestPermit("alice", "feeder", Action.OPEN);
        Request request = new Request.RequestOverride(null, refusal.decisionId(), LONG_TEXT);
        assertLimitReached("overrides of user 'alice'", 2_500, index -> interlock.submitRequest("alice", request));
        interlock.submitRequest("bob", request);

        interlock.advanceSilently(300_000);
        interlock.submitRequest("alice", request);
        assertThat(interlock.getState().getOverrides()).hasSize(1);
    }

    @Test
    void limitsTheSizeOfProposals() {
        AdminAction creation = createUserCreation(RequestLimits.MAX_LIST_SIZE);
        assertLimitReached("approval of user 'admin1'", 10, index -> interlock.proposeChange(creation));
    }

    @Test
    void admitsAnotherUsersOpeningOfADeviceAtItsLimit() {
        interlock.advanceTime(3_000, "C");
        assertLimitReached("on one device", 1_001, index -> interlock.requestAndDispatch("c.Q0", Action.OPEN));
        assertAccepted(interlock.requestPermit("bob", "c.Q0", Action.OPEN));
    }

    @Test
    void reservesElementsForEachUserBeyondTheTotal() {
        Quota quota = new Quota(new Quota.Limits("items", 100, 1));
        for (int user = 0; user < Quota.TOTAL_FACTOR; user++) {
            quota.addElement("user" + user, 1 << 20);
        }
        for (int count = 0; count < Quota.RESERVED_COUNT; count++) {
            quota.requireCapacity("late");
            quota.addElement("late", 1);
        }
        assertRejected(CONFLICT, "of all users", () -> quota.requireCapacity("late"));
    }

    private static TestInterlock createInterlock() {
        TestNetworkBuilder network = StateFixtures.createNetwork();
        for (int index = 0; index < SPARE_COUNT; index++) {
            network.addBreaker("spare.Q" + index, "c.bus", "spare" + index, Position.OPEN);
        }
        return new TestInterlock(network.buildDefinition());
    }

    private static AdminAction createUserCreation(int stationCount) {
        return new AdminAction.CreateUser(
                new User("dave", List.of(Role.OPERATOR), false, Collections.nCopies(stationCount, "A"), false));
    }

    private Tag addHold(String user, String node) {
        return (Tag) interlock.submitRequest(user, new Request.AddTag(null, TagKind.HOLD, null, node, null, LONG_TEXT));
    }

    private static void assertLimitReached(String messagePart, int maxRequestCount, IntConsumer request) {
        assertRejected(CONFLICT, messagePart, () -> {
            for (int index = 0; index < maxRequestCount; index++) {
                request.accept(index);
            }
        });
    }
}
