package io.interlock.core.topology;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Bit flags for the equipment that a search can find at a node or in a component. */
public final class Features {
    public static final int NONE = 0;
    public static final int ALL = -1;
    public static final int SOURCE = 1;
    public static final int LOAD = 1 << 1;
    /** An end of a line or transformer. */
    public static final int BRANCH = 1 << 2;
    /** A source that names an external network. */
    public static final int EXTERNAL = 1 << 3;

    public static final int LIVE_SENSOR = 1 << 4;
    /** A closed earthing switch or a portable earth. */
    public static final int EARTH = 1 << 5;
    /** An {@link #EARTH} that is portable or reads CLOSED, as opposed to one that a world only assumes closed. */
    public static final int REPORTED_EARTH = 1 << 6;
    /** An earthing switch or sensor whose state is uncertain. */
    public static final int UNCERTAIN_SHUNT = 1 << 7;

    public static final int VOLTAGE = SOURCE | LIVE_SENSOR;
    public static final int INFEED = VOLTAGE | LOAD;

    private Features() {}

    /** Returns, for each node, the features that do not depend on any reading. */
    static byte[] computeStaticFeatures(GridModel model) {
        byte[] features = new byte[model.getNodes().size()];
        ModelDefinition definition = model.getDefinition();
        ObjIntConsumer<String> addFeatures =
                (node, mask) -> features[model.getNodes().findIndex(node)] |= (byte) mask;
        definition
                .sources()
                .forEach(source -> addFeatures.accept(
                        source.node(), source.externalNetwork() == null ? SOURCE : SOURCE | EXTERNAL));
        definition.loads().forEach(load -> addFeatures.accept(load.node(), LOAD));
        Stream.concat(definition.lines().stream(), definition.transformers().stream())
                .flatMap(branch -> branch.nodes().stream())
                .forEach(node -> addFeatures.accept(node, BRANCH));
        return features;
    }
}
