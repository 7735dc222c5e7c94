package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.oracle.Scenario;
import io.interlock.oracle.TestCommand;
import java.util.Set;

class OracleRuleTest extends AbstractRuleTest {
    @Override
    Set<ReasonCode> checkCommand(Scenario scenario, TestCommand command) {
        return scenario.getExpectedCodes(command);
    }
}
