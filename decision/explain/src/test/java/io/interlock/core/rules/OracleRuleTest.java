package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.oracle.Scenario;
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
