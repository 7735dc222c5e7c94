package io.interlock.core.analysis.modelreview;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.ModelWarning;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The size of a valid model and its advisory findings.
 *
 * @param islandCount the number of energized islands with every switch in its normal position
 */
public record ModelReview(
        int stationCount,
        int switchCount,
        int earthingSwitchCount,
        int lineCount,
        int transformerCount,
        int sourceCount,
        int loadCount,
        int sensorCount,
        int islandCount,
        List<Finding> findings) {

    /** Colors the whole grid twice, so it must not run on a thread that decides commands. */
    public static ModelReview reviewModel(GridModel model) {
        ModelDefinition definition = model.getDefinition();
        Coloring normalColoring = colorNormalState(model);
        List<Finding> findings = new ArrayList<>();
        for (ModelWarning warning : model.findWarnings()) {
            findings.add(new Finding(
                    warning.code().name(), warning.element(), warning.message(), getAdvice(warning.code())));
        }
        checkSwitchKinds(definition, findings);
        checkNormalEarths(model, normalColoring, findings);
        checkLoads(model, findings);
        return new ModelReview(
                definition.stations().size(),
                definition.switches().size(),
                countSwitches(definition, SwitchKind.EARTHING_SWITCH),
                definition.lines().size(),
                definition.transformers().size(),
                definition.sources().size(),
                definition.loads().size(),
                definition.voltageSensors().size(),
                normalColoring.getIslandCount(),
                List.copyOf(findings));
    }

    /** Colors {@code model} with earthing switches open and all other switches in their normal position. */
    public static Coloring colorNormalState(GridModel model) {
        return colorModel(model, device -> device.normalPosition() == Position.CLOSED);
    }

    private static void checkSwitchKinds(ModelDefinition definition, List<Finding> findings) {
        if (definition.sources().stream()
                                .filter(source -> !source.gridFollowing())
                                .count()
                        > 1
                && definition.switches().stream().noneMatch(Switch::synchroCheck)) {
            findings.add(FindingType.NO_SYNCHRO_CHECK.createFinding(
                    "", "no breaker has synchroCheck, so a separated generator or island cannot be reconnected"));
        }
        if (countSwitches(definition, SwitchKind.DISCONNECTOR) + countSwitches(definition, SwitchKind.LOAD_BREAK_SWITCH)
                == 0) {
            findings.add(FindingType.NO_ISOLATING_SWITCH.createFinding(
                    "", "the model has no disconnector or load-break switch, so nothing can be isolated"));
        }
    }

    private static void checkNormalEarths(GridModel model, Coloring normalColoring, List<Finding> findings) {
        for (int point = 0; point < model.getSwitchCount(); point++) {
            Switch device = model.getSwitch(point);
            if (device.kind() == SwitchKind.EARTHING_SWITCH
                    && device.normalPosition() == Position.CLOSED
                    && isEnergized(model, normalColoring, device.node1())) {
                findings.add(FindingType.NORMALLY_EARTHED_AND_LIVE.createFinding(
                        device.id(),
                        model.describePoint(point) + " ('" + device.id()
                                + "') is normally closed on a normally energized section"));
            }
        }
    }

    private static void checkLoads(GridModel model, List<Finding> findings) {
        Coloring allClosed = colorModel(model, device -> true);
        for (Load load : model.getDefinition().loads()) {
            if (!isEnergized(model, allClosed, load.node())) {
                findings.add(FindingType.LOAD_WITHOUT_SOURCE.createFinding(
                        load.id(), "load '" + load.id() + "' reaches no source, even with all switches closed"));
            }
        }
    }

    /** Earthing switches count as open, so that the coloring shows only what is energized. */
    private static Coloring colorModel(GridModel model, Predicate<Switch> isClosed) {
        TopologyState state = new TopologyState(model);
        for (int point = 0; point < model.getSwitchCount(); point++) {
            Switch device = model.getSwitch(point);
            boolean closed = device.kind() != SwitchKind.EARTHING_SWITCH && isClosed.test(device);
            state.setReading(point, closed ? Reading.CLOSED : Reading.OPEN);
        }
        return Coloring.colorGrid(state);
    }

    private static boolean isEnergized(GridModel model, Coloring coloring, String node) {
        return coloring.getIsland(model.getNodeSection(model.getNodes().requireIndex(node))) >= 0;
    }

    private static int countSwitches(ModelDefinition definition, SwitchKind kind) {
        return (int) definition.switches().stream()
                .filter(device -> device.kind() == kind)
                .count();
    }

    private static String getAdvice(ModelWarning.Code code) {
        return switch (code) {
            case SOURCE_WITHOUT_SWITCH ->
                "Add the source's breaker and disconnector, or its node can never be earthed.";
            case VOLTAGE_MISMATCH -> "Correct nominalKv or the element's nodes, or model it as a transformer.";
            case SYNCHRO_CHECK_IGNORED -> "Remove synchroCheck or correct the switch's kind.";
            case SWITCH_OUTSIDE_STATION -> "Confirm which station reports and operates the switch.";
            case UNCONNECTED_NODE -> "Look for a missing line or switch, or remove the node.";
            case NO_SOURCE -> "Add a source for each generator and each infeed from another network.";
            case NO_EARTHING_SWITCH -> "Add the earthing switches. Many exports omit them.";
        };
    }
}
