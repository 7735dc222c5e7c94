package io.interlock.modelimport.iidm;

import com.powsybl.iidm.network.Battery;
import com.powsybl.iidm.network.BoundaryLine;
import com.powsybl.iidm.network.Branch;
import com.powsybl.iidm.network.Generator;
import com.powsybl.iidm.network.Identifiable;
import com.powsybl.iidm.network.Line;
import com.powsybl.iidm.network.Load;
import com.powsybl.iidm.network.LoadingLimits;
import com.powsybl.iidm.network.OperationalLimitsGroup;
import com.powsybl.iidm.network.ThreeWindingsTransformer;
import com.powsybl.iidm.network.TieLine;
import com.powsybl.iidm.network.TwoWindingsTransformer;
import io.interlock.modelimport.assembly.LoadingData;
import io.interlock.modelimport.assembly.LoadingData.End;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;

/** Reads the reactances, permanent limits and powers of IIDM objects. A tap changer counts as neutral. */
final class IidmLoadingReader {
    private IidmLoadingReader() {}

    static void readValues(Identifiable<?> object, LoadingData target) {
        String id = object.getId();
        switch (object) {
            case Line line -> target.setEnds(id, createEnds(line, line.getX(), Double.NaN));
            case TieLine line -> target.setEnds(id, createEnds(line, line.getX(), Double.NaN));
            case TwoWindingsTransformer transformer -> {
                // IIDM gives the reactance at side 2.
                double ratio = transformer.getRatedU1() / transformer.getRatedU2();
                target.setEnds(
                        id, createEnds(transformer, transformer.getX() * ratio * ratio, transformer.getRatedS()));
            }
            case ThreeWindingsTransformer transformer -> {
                double ratio = transformer.getLeg1().getRatedU() / transformer.getRatedU0();
                target.setEnds(
                        id,
                        transformer.getLegs().stream()
                                .map(leg -> createEnd(
                                        leg.getX() * ratio * ratio,
                                        leg.getSelectedOperationalLimitsGroup(),
                                        leg.getRatedS()))
                                .toList());
            }
            case Load load -> target.setActivePower(id, load.getP0());
            case BoundaryLine line ->
                target.setActivePower(
                        id,
                        line.getP0()
                                - (line.getGeneration() == null
                                        ? 0
                                        : line.getGeneration().getTargetP()));
            case Generator generator -> {
                target.setMaxPower(id, generator.getMaxP());
                target.setActivePower(id, -generator.getTargetP());
            }
            case Battery battery -> {
                target.setMaxPower(id, battery.getMaxP());
                target.setActivePower(id, -battery.getTargetP());
            }
            default -> {}
        }
    }

    private static List<End> createEnds(Branch<?> branch, double reactanceOhm, double ratedMva) {
        return List.of(
                createEnd(reactanceOhm, branch.getSelectedOperationalLimitsGroup1(), ratedMva),
                createEnd(0, branch.getSelectedOperationalLimitsGroup2(), ratedMva));
    }

    private static End createEnd(double reactanceOhm, Optional<OperationalLimitsGroup> limits, double ratedMva) {
        return new End(
                reactanceOhm,
                LoadingData.selectLowestLimit(DoubleStream.of(
                        getPermanentLimit(limits.flatMap(OperationalLimitsGroup::getActivePowerLimits)),
                        getPermanentLimit(limits.flatMap(OperationalLimitsGroup::getApparentPowerLimits)))),
                getPermanentLimit(limits.flatMap(OperationalLimitsGroup::getCurrentLimits)),
                ratedMva);
    }

    private static double getPermanentLimit(Optional<? extends LoadingLimits> limits) {
        return limits.map(LoadingLimits::getPermanentLimit).orElse(Double.NaN);
    }
}
