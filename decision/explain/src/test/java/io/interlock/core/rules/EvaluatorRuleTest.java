package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.rules.oracle.Scenario;
import io.interlock.oracle.TestCommand;
import java.util.Set;
import java.util.stream.Collectors;

class EvaluatorRuleTest extends AbstractRuleTest {
    @Override
    ReasonCode[] listCodesWithConflict(ReasonCode rule) {
        return new ReasonCode[] {rule};
    }

    @Override
    Set<ReasonCode> checkCommand(Scenario scenario, TestCommand command) {
        return scenario.checkCommand(command).reasons().stream()
                .map(Reason::code)
                .collect(Collectors.toSet());
    }
}
