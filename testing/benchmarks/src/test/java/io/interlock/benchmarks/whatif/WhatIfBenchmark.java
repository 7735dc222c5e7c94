package io.interlock.benchmarks.whatif;

import static com.powsybl.iidm.network.VariantManagerConstants.INITIAL_VARIANT_ID;

import com.powsybl.iidm.network.Network;
import com.powsybl.iidm.network.Switch;
import com.powsybl.iidm.network.VariantManager;
import io.interlock.benchmarks.check.Grids;
import io.interlock.benchmarks.check.SkewedDevices;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.Coloring;
import io.interlock.core.prover.topology.TopologyState;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Times four ways to evaluate the toggling of a random switch. Only the first also applies the rules. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 6, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(value = 1, jvmArgs = "-Xmx3g")
public class WhatIfBenchmark {
    private static final String VARIANT_ID = "what-if";

    @Param("420")
    String grid;

    private TopologyState state;
    private SkewedDevices devices;
    private Network network;

    @Setup
    public void loadGrid() {
        GridModel model = Grids.loadModel(grid);
        state = Grids.createNormalState(model);
        devices = new SkewedDevices(model, new Random(1));
        network = PowsyblNetworks.convertModel(model);
    }

    @Benchmark
    public Verdict checkCommand() {
        return new CommandEvaluator(state, RuleModes.DEFAULTS, ReadingAges.UNAVAILABLE)
                .checkCommand(Grids.createToggle(state, devices.drawDevice()));
    }

    @Benchmark
    public Coloring recolorCopy() {
        Command command = Grids.createToggle(state, devices.drawDevice());
        TopologyState copy = state.copy();
        copy.setReading(command.device(), command.isClose() ? Reading.CLOSED : Reading.OPEN);
        return Coloring.colorGrid(copy);
    }

    @Benchmark
    public int togglePowsyblInPlace() {
        Switch device = network.getSwitch(PowsyblNetworks.getSwitchId(devices.drawDevice()));
        device.setOpen(!device.isOpen());
        int componentCount = network.getBusView().getConnectedComponents().size();
        device.setOpen(!device.isOpen());
        return componentCount;
    }

    @Benchmark
    public int togglePowsyblVariant() {
        VariantManager variants = network.getVariantManager();
        variants.cloneVariant(INITIAL_VARIANT_ID, VARIANT_ID);
        variants.setWorkingVariant(VARIANT_ID);
        int componentCount = togglePowsyblInPlace();
        variants.setWorkingVariant(INITIAL_VARIANT_ID);
        variants.removeVariant(VARIANT_ID);
        return componentCount;
    }
}
