package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.explain.oracle.Scenario;
import io.interlock.oracle.TestCommand;
import java.util.Set;

class OracleRuleTest extends AbstractRuleTest {
    @Override
    ReasonCode[] listCodesWithConflict(ReasonCode rule) {
        return new ReasonCode[] {rule, ReasonCode.PERMIT_CONFLICT};
    }

    @Override
    Set<ReasonCode> checkCommand(Scenario scenario, TestCommand command) {
        return scenario.getExpectedCodes(command);
    }
}
