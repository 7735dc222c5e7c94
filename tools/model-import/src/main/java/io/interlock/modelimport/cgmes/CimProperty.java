package io.interlock.modelimport.cgmes;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The CIM properties that the import uses. Their local names are the same in CGMES 2.4 and 3.0, unless the constant names a version. */
enum CimProperty {
    NAME("IdentifiedObject.name"),
    DESCRIPTION("IdentifiedObject.description"),
    TERMINAL_EQUIPMENT("Terminal.ConductingEquipment"),
    TERMINAL_NODE("Terminal.ConnectivityNode"),
    TERMINAL_SEQUENCE("ACDCTerminal.sequenceNumber"),
    TERMINAL_CONNECTED("ACDCTerminal.connected"),
    NODE_CONTAINER("ConnectivityNode.ConnectivityNodeContainer"),
    NODE_IS_BOUNDARY("ConnectivityNode.boundaryPoint"),
    BOUNDARY_POINT_NODE("BoundaryPoint.ConnectivityNode"),
    BOUNDARY_POINT_IS_DC("BoundaryPoint.isDirectCurrent"),
    EQUIPMENT_CONTAINER("Equipment.EquipmentContainer"),
    EQUIPMENT_IN_SERVICE("Equipment.inService"),
    EQUIPMENT_BASE_VOLTAGE("ConductingEquipment.BaseVoltage"),
    BAY_VOLTAGE_LEVEL("Bay.VoltageLevel"),
    BAY_SUBSTATION("Bay.Substation"),
    CONVERTER_UNIT_SUBSTATION("DCConverterUnit.Substation"),
    LEVEL_SUBSTATION("VoltageLevel.Substation"),
    LEVEL_BASE_VOLTAGE("VoltageLevel.BaseVoltage"),
    NOMINAL_VOLTAGE("BaseVoltage.nominalVoltage"),
    SWITCH_OPEN("Switch.open"),
    SWITCH_NORMAL_OPEN("Switch.normalOpen"),
    RECLOSE_SWITCH("RecloseSequence.ProtectedSwitch"),
    RECLOSE_DELAY("RecloseSequence.recloseDelay"),
    CLAMP_SEGMENT("Clamp.ACLineSegment"),
    CUT_SEGMENT("Cut.ACLineSegment"),
    GENERATING_UNIT("RotatingMachine.GeneratingUnit"),
    UNIT_CONNECTION("PowerElectronicsUnit.PowerElectronicsConnection"),
    CONNECTION_UNIT("PowerElectronicsConnection.PowerElectronicsUnit"),
    ASYNCHRONOUS_MACHINE_TYPE("AsynchronousMachine.asynchronousMachineType"),
    CONSUMER_POWER("EnergyConsumer.p"),
    CONSUMER_FIXED_POWER("EnergyConsumer.pfixed"),
    MACHINE_POWER("RotatingMachine.p"),
    FLOW_POWER("SvPowerFlow.p"),
    FLOW_TERMINAL("SvPowerFlow.Terminal"),
    MEASUREMENT_TYPE("Measurement.measurementType"),
    MEASUREMENT_UNIT("Measurement.unitSymbol"),
    MEASUREMENT_PHASES("Measurement.phases"),
    MEASUREMENT_EQUIPMENT("Measurement.PowerSystemResource"),
    MEASUREMENT_TERMINAL("Measurement.Terminal"),
    LINE_REACTANCE("ACLineSegment.x", Use.LOADING),
    LINE_LENGTH("Conductor.length", Use.LOADING),
    CLAMP_DISTANCE("Clamp.lengthFromTerminal1", Use.LOADING),
    COMPENSATOR_REACTANCE("SeriesCompensator.x", Use.LOADING),
    EQUIVALENT_REACTANCE("EquivalentBranch.x", Use.LOADING),
    WINDING_TERMINAL("TransformerEnd.Terminal", Use.LOADING),
    WINDING_REACTANCE("PowerTransformerEnd.x", Use.LOADING),
    WINDING_VOLTAGE("PowerTransformerEnd.ratedU", Use.LOADING),
    WINDING_POWER("PowerTransformerEnd.ratedS", Use.LOADING),
    LIMIT_SET("OperationalLimit.OperationalLimitSet", Use.LOADING),
    LIMIT_TYPE("OperationalLimit.OperationalLimitType", Use.LOADING),
    LIMIT_KIND("OperationalLimitType.kind", Use.LOADING),
    LIMIT_KIND_OF_VERSION_2("OperationalLimitType.limitType", Use.LOADING),
    LIMIT_SET_TERMINAL("OperationalLimitSet.Terminal", Use.LOADING),
    LIMIT_SET_EQUIPMENT("OperationalLimitSet.Equipment", Use.LOADING),
    CURRENT_LIMIT("CurrentLimit.value", Use.LOADING),
    NORMAL_CURRENT_LIMIT("CurrentLimit.normalValue", Use.LOADING),
    ACTIVE_POWER_LIMIT("ActivePowerLimit.value", Use.LOADING),
    NORMAL_ACTIVE_POWER_LIMIT("ActivePowerLimit.normalValue", Use.LOADING),
    APPARENT_POWER_LIMIT("ApparentPowerLimit.value", Use.LOADING),
    NORMAL_APPARENT_POWER_LIMIT("ApparentPowerLimit.normalValue", Use.LOADING),
    UNIT_MAX_POWER("GeneratingUnit.maxOperatingP", Use.LOADING),
    EXTERNAL_MAX_POWER("ExternalNetworkInjection.maxP", Use.LOADING),
    EQUIVALENT_MAX_POWER("EquivalentInjection.maxP", Use.LOADING),
    EXTERNAL_POWER("ExternalNetworkInjection.p", Use.LOADING),
    EQUIVALENT_POWER("EquivalentInjection.p", Use.LOADING),
    ENERGY_SOURCE_POWER("EnergySource.activePower", Use.LOADING),
    INVERTER_POWER("PowerElectronicsConnection.p", Use.LOADING),
    CONVERTER_POWER("ACDCConverter.p", Use.LOADING);

    private enum Use {
        TOPOLOGY,
        LOADING
    }

    private static final Map<String, CimProperty> BY_LOCAL_NAME = Arrays.stream(values())
            .collect(Collectors.toUnmodifiableMap(CimProperty::getLocalName, Function.identity()));

    private final String localName;

    private final Use use;

    CimProperty(String localName) {
        this(localName, Use.TOPOLOGY);
    }

    CimProperty(String localName, Use use) {
        this.localName = localName;
        this.use = use;
    }

    boolean isOnlyForLoading() {
        return use == Use.LOADING;
    }

    static @Nullable CimProperty findProperty(String localName) {
        return BY_LOCAL_NAME.get(localName);
    }

    String getLocalName() {
        return localName;
    }
}
