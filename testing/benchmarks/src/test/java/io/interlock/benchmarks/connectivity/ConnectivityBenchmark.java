package io.interlock.benchmarks.connectivity;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Times a number of position changes and one three-valued query. A storm has 2,500 changes for each command. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 6, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(value = 1, jvmArgs = "-Xmx3g")
public class ConnectivityBenchmark {
    private static final int CHECKED_CHANGE_COUNT = 100_000;

    @Param("420")
    String grid;

    @Param({"1", "25", "2500"})
    int changesPerQuery;

    @Param
    ConnectivityDesign design;

    private GridModel model;
    private MixedStream stream;
    private Connectivity connectivity;

    @Setup
    public void loadModel() {
        model = Grids.loadModel(grid);
    }

    /** Runs before each iteration, because PowSyBl keeps every change in an undo log. */
    @Setup(Level.Iteration)
    public void resetState() {
        TopologyState state = Grids.createNormalState(model);
        stream = new MixedStream(state);
        connectivity = design.createConnectivity(state);
    }

    /** Runs after the measurement, so that the reference does not affect the compiled code. */
    @TearDown
    public void checkAnswers() {
        int stepCount = CHECKED_CHANGE_COUNT / changesPerQuery;
        assertThat(ConnectivityDesignTest.runStream(model, design, stepCount, changesPerQuery))
                .isEqualTo(ConnectivityDesignTest.runStream(
                        model, ConnectivityDesign.POWSYBL_DTREE, stepCount, changesPerQuery));
    }

    @Benchmark
    public int runStep() {
        return stream.runStep(connectivity, changesPerQuery);
    }
}
