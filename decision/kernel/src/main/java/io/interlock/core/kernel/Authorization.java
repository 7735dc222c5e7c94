package io.interlock.core.kernel;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The kernel's consent to issue or dispatch a permit, on the state that it checked. Only the kernel creates one. */
public final class Authorization {
    final Map<ReasonCode, Support> exactReads;
    private final GridModel model;
    private final CommandRequest request;
    private final List<Claim> preemptions;
    private final Map<ReasonCode, Support> supports;

    Authorization(CommandRequest request, List<Claim> preemptions, RuleCheck check) {
        this.request = request;
        this.preemptions = List.copyOf(preemptions);
        supports = Collections.unmodifiableMap(check.supports());
        exactReads = check.exactReads();
        model = check.facts().getModel();
    }

    boolean isFor(GridModel otherModel, Command command) {
        return model.equals(otherModel) && request.command().equals(command);
    }

    /** The consent holds only for the modes and the override of this request. */
    public CommandRequest getRequest() {
        return request;
    }

    /** Returns the conflicts with ISSUED permits. The consent holds only if the same log entry voids those permits. */
    public List<Claim> getPreemptions() {
        return preemptions;
    }

    /** Returns what the proofs of the command's own rules read. */
    public Map<ReasonCode, Support> getSupports() {
        return supports;
    }
}
