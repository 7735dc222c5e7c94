package io.interlock.core.rules;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.rules.condition.Movement;
import java.util.ArrayList;
import java.util.List;

/** Selects the rules that a movement can violate, by its direction and kind of device. */
final class ApplicableRules {
    private ApplicableRules() {}

    static List<ReasonCode> listRules(Movement movement) {
        List<ReasonCode> rules = new ArrayList<>();
        if (!movement.isEarthing()) {
            rules.add(ReasonCode.TAGGED);
        }
        for (ReasonCode rule : ReasonCode.RULES) {
            if (isApplicable(rule, movement)) {
                rules.add(rule);
            }
        }
        return rules;
    }

    private static boolean isApplicable(ReasonCode rule, Movement movement) {
        return switch (rule) {
            case ENERGIZE_EARTHED, DISCONNECTOR_IN_TRAVEL, EARTH_SPREAD -> movement.isConnecting();
            case EARTH_ENERGIZED, EARTH_BOUNDARY_LOAD, VOLTAGE_PRESENT -> movement.isEarthing();
            case EARTH_NOT_ISOLATED -> movement.isClose() && movement.kind() != SwitchKind.BREAKER;
            case UNSYNCHRONIZED_PARALLEL -> movement.isConnecting() && !movement.isSupervised();
            case DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_CHARGING -> movement.kind() == SwitchKind.DISCONNECTOR;
            case LOAD_INTERRUPTION, NETWORK_SPLIT, BYPASS_REMOVAL -> movement.isLoadBreakingOpen();
            case UNDEFINED_AREA -> movement.isClose();
            default -> throw new IllegalArgumentException(rule + " is not a rule");
        };
    }
}
