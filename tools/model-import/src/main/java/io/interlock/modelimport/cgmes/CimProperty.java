package io.interlock.modelimport.cgmes;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The CIM properties that the import uses. Their local names are the same in CGMES 2.4 and 3.0. */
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
    MEASUREMENT_TERMINAL("Measurement.Terminal");

    private static final Map<String, CimProperty> BY_LOCAL_NAME = Arrays.stream(values())
            .collect(Collectors.toUnmodifiableMap(CimProperty::getLocalName, Function.identity()));

    private final String localName;

    CimProperty(String localName) {
        this.localName = localName;
    }

    static @Nullable CimProperty findProperty(String localName) {
        return BY_LOCAL_NAME.get(localName);
    }

    String getLocalName() {
        return localName;
    }
}
