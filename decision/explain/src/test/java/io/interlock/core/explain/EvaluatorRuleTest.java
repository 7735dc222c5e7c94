package io.interlock.core.explain;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.explain.oracle.Scenario;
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
