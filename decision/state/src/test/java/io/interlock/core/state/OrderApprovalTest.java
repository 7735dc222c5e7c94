package io.interlock.core.state;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.core.model.Action;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderApprovalTest extends AbstractOrderTest {
    @Test
    void requiresApprovalOfAReversalThatWasStoredInAdvance() {
        String reversal = createOrder("alice", List.of(new OrderStep("Q1", Action.OPEN, false, null)), false, List.of())
                .id();
        runStep("alice", createStep(startApprovedOrder("Q1"), "Q1", Action.CLOSE));

        assertRejected("alice", new OrderRequest.StartOrder(null, reversal, false), "undoes the approved order");
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, reversal));
        startOrder(reversal);
        runStep("alice", createStep(reversal, "Q1", Action.OPEN));
    }

    @Test
    void requiresANewApprovalIfTheApproverLosesAuthorityForALaterStep() {
        String id = startApprovedOrder("Q1", "Q3");
        interlock.applyChange(
                new AdminAction.UpdateUser(new User("bob", List.of(Role.OPERATOR), false, List.of("A"), false)));

        assertRejected("alice", createStep(id, "Q1", Action.CLOSE), "no longer has authority");
    }

    private String startApprovedOrder(String... devices) {
        String id = createOrder(true, List.of(), devices);
        interlock.submitRequest("bob", new OrderRequest.ApproveOrder(null, id));
        startOrder(id);
        return id;
    }
}
