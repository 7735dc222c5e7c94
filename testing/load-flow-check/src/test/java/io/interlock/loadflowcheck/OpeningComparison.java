package io.interlock.loadflowcheck;

import com.powsybl.commons.report.ReportNode;
import com.powsybl.iidm.network.Connectable;
import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.Terminal;
import com.powsybl.iidm.network.TieLine;
import com.powsybl.iidm.network.VariantManagerConstants;
import com.powsybl.iidm.serde.NetworkSerDe;
import com.powsybl.loadflow.LoadFlowParameters;
import com.powsybl.loadflow.LoadFlowResult;
import com.powsybl.loadflow.LoadFlowRunParameters;
import com.powsybl.openloadflow.OpenLoadFlowProvider;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.StateQueries;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.OverloadCheck;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.state.InterlockState;
import io.interlock.modelimport.ImportOptions;
import io.interlock.modelimport.ModelImporter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Previews each opening of a network, on the measurements of its AC load flow, and solves the AC load flow after it. */
final class OpeningComparison {
    private static final String OPENED_VARIANT = "opened";

    private final Network network;
    private final GridModel model;
    private final TestInterlock interlock;

    /** By power point. A point without a rating has an infinite one. */
    private final Terminal[] terminals;

    private final double[] ratingsMw;
    private final double[] baseLoadings;

    /**
     * One opening. Loadings are AC currents, as a share of the rating at nominal voltage.
     *
     * @param newLoading the highest of a branch that was within its rating, or NaN without a solution
     * @param addedLoading the highest of a branch to which the opening adds over 1% of its rating
     */
    record Opening(String name, WhatIfResult preview, double newLoading, double addedLoading, String branch) {
        boolean isRefusedForOverload() {
            return preview.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.BRANCH_OVERLOAD);
        }
    }

    OpeningComparison(Network network, Path directory) {
        this.network = network;
        if (!solveFlows(false)) {
            throw new IllegalArgumentException("network " + network.getId() + " has no AC solution");
        }
        Path file = directory.resolve("network.xiidm");
        NetworkSerDe.write(network, file);
        model = ModelImporter.importModel(file, ImportOptions.DEFAULTS, line -> {})
                .model();
        terminals = new Terminal[model.getPowerPoints().size()];
        ratingsMw = new double[terminals.length];
        mapTerminals();
        baseLoadings = listLoadings();
        interlock = new TestInterlock(model.getDefinition());
        interlock.reportPower(Arrays.stream(terminals)
                .mapToDouble(terminal -> Double.isNaN(terminal.getP()) ? 0 : terminal.getP())
                .toArray());
    }

    private void mapTerminals() {
        ModelDefinition definition = model.getDefinition();
        PowerPoints points = model.getPowerPoints();
        Arrays.fill(ratingsMw, Double.POSITIVE_INFINITY);
        for (boolean isLine : new boolean[] {true, false}) {
            List<ModelDefinition.Branch> branches = isLine ? definition.lines() : definition.transformers();
            for (int index = 0; index < branches.size(); index++) {
                ModelDefinition.Branch branch = branches.get(index);
                for (int end = 0; end < branch.nodes().size(); end++) {
                    int point = isLine ? points.getLinePoint(index, end) : points.getTransformerPoint(index, end);
                    terminals[point] = listTerminals(branch.id()).get(end);
                    ratingsMw[point] = Objects.requireNonNullElse(
                            branch.ends() == null
                                    ? branch.ratingMw()
                                    : branch.ends().get(end).ratingMw(),
                            Double.POSITIVE_INFINITY);
                }
            }
        }
        for (int load = 0; load < model.getLoads().size(); load++) {
            terminals[points.getLoadPoint(load)] =
                    listTerminals(model.getLoads().getId(load)).getFirst();
        }
        for (int source = 0; source < model.getSources().size(); source++) {
            terminals[points.getSourcePoint(source)] =
                    listTerminals(model.getSources().getId(source)).getFirst();
        }
    }

    private List<? extends Terminal> listTerminals(String id) {
        return network.getIdentifiable(id) instanceof TieLine tie
                ? List.of(tie.getTerminal1(), tie.getTerminal2())
                : ((Connectable<?>) network.getIdentifiable(id)).getTerminals();
    }

    /** Solves the main island with the library's defaults, which include reactive limits and a distributed slack. */
    private boolean solveFlows(boolean isDc) {
        LoadFlowParameters parameters =
                new LoadFlowParameters().setDc(isDc).setVoltageInitMode(LoadFlowParameters.VoltageInitMode.DC_VALUES);
        LoadFlowResult result = new OpenLoadFlowProvider()
                .run(
                        network,
                        network.getVariantManager().getWorkingVariantId(),
                        new LoadFlowRunParameters().setParameters(parameters).setReportNode(ReportNode.NO_OP))
                .join();
        return result.getComponentResults().getFirst().getStatus() == LoadFlowResult.ComponentResult.Status.CONVERGED;
    }

    private double[] listLoadings() {
        return IntStream.range(0, terminals.length)
                .mapToDouble(point -> Math.sqrt(3)
                        * terminals[point].getI()
                        * terminals[point].getVoltageLevel().getNominalV()
                        / 1000
                        / ratingsMw[point])
                .map(loading -> Double.isNaN(loading) ? 0 : loading)
                .toArray();
    }

    private IntStream streamClosedBreakers() {
        return IntStream.range(0, model.getSwitchCount())
                .filter(device -> model.getSwitchKind(device).isLoadBreaking()
                        && model.getSwitch(device).normalPosition() == Position.CLOSED);
    }

    List<Opening> compareOpenings() {
        return streamClosedBreakers().mapToObj(this::compareOpening).toList();
    }

    private Opening compareOpening(int device) {
        String id = model.getPoints().getId(device);
        WhatIfResult preview = StateQueries.previewCommand(
                interlock.getState(), new WhatIfRequest(id, Action.OPEN, false, null, false));
        network.getVariantManager().cloneVariant(VariantManagerConstants.INITIAL_VARIANT_ID, OPENED_VARIANT, true);
        network.getVariantManager().setWorkingVariant(OPENED_VARIANT);
        network.getSwitch(id).setOpen(true);
        if (!solveFlows(false)) {
            return new Opening(model.getPoints().getName(device), preview, Double.NaN, Double.NaN, "");
        }
        double[] loadings = listLoadings();
        double newLoading = 0;
        double addedLoading = 0;
        String branch = "";
        for (int point = 0; point < loadings.length; point++) {
            if (baseLoadings[point] <= 1 && loadings[point] > newLoading) {
                newLoading = loadings[point];
                branch = terminals[point].getConnectable().getNameOrId();
            }
            addedLoading = Math.max(addedLoading, loadings[point] > baseLoadings[point] + 0.01 ? loadings[point] : 0);
        }
        return new Opening(model.getPoints().getName(device), preview, newLoading, addedLoading, branch);
    }

    /** Returns the median and the 99th percentile of the rule for each opening, and the medians of the library's load flows. */
    String measureTimes() {
        network.getVariantManager().setWorkingVariant(VariantManagerConstants.INITIAL_VARIANT_ID);
        InterlockState state = interlock.getState();
        List<Runnable> checks = streamClosedBreakers()
                .<Runnable>mapToObj(device -> () -> OverloadCheck.checkCommand(
                        state.getTopology(),
                        () -> DcLoadFlow.of(state.getTopology(), state.getPowerReadings()),
                        new Command(device, Action.OPEN, false),
                        OverloadCheck.Options.DEFAULTS))
                .toList();
        double[] ruleMs = measureTasks(checks);
        double[] dcMs = measureTasks(Collections.nCopies(15, () -> solveFlows(true)));
        double[] acMs = measureTasks(Collections.nCopies(15, () -> solveFlows(false)));
        return "%d buses; rule p50 %.3f ms, p99 %.3f ms; DC %.1f ms; AC %.1f ms"
                .formatted(
                        network.getBusView().getBusStream().count(),
                        ruleMs[ruleMs.length / 2],
                        ruleMs[ruleMs.length * 99 / 100],
                        dcMs[7],
                        acMs[7]);
    }

    /** Returns the sorted times of the last of five passes. */
    private static double[] measureTasks(List<Runnable> tasks) {
        double[] timesMs = new double[tasks.size()];
        for (int index = 0; index < 5 * timesMs.length; index++) {
            long startNs = System.nanoTime();
            tasks.get(index % timesMs.length).run();
            timesMs[index % timesMs.length] = (System.nanoTime() - startNs) / 1e6;
        }
        Arrays.sort(timesMs);
        return timesMs;
    }
}
