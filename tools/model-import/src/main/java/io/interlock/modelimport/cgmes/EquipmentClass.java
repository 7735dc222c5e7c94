package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.EquipmentRole;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The default role of a CIM class of conducting equipment, and the number of AC nodes that it may have. */
public record EquipmentClass(EquipmentRole role, int minNodeCount, int maxNodeCount) {
    private static final int MAX_NODE_COUNT = 64;
    private static final Map<String, EquipmentClass> BY_NAME = new HashMap<>();

    static {
        // An open device of these classes is no isolation. A disconnecting breaker isolates only when it is locked.
        registerClasses(EquipmentRole.BREAKER, 2, 2, "Breaker", "DisconnectingCircuitBreaker", "Recloser", "Fuse");
        registerClasses(EquipmentRole.LOAD_BREAK_SWITCH, 2, 2, "LoadBreakSwitch");
        // The class does not establish that the device can break load.
        registerClasses(EquipmentRole.DISCONNECTOR, 2, 2, "Disconnector", "Switch", "Sectionaliser", "Jumper", "Cut");
        // CIM defines it as a switch that protection operates, so it breaks current.
        registerClasses(EquipmentRole.BREAKER, 2, 2, "ProtectedSwitch");
        registerClasses(EquipmentRole.EARTHING_SWITCH, 1, 2, "GroundDisconnector");
        registerClasses(EquipmentRole.EARTH, 1, 1, "Ground");
        registerClasses(EquipmentRole.LINE, 2, MAX_NODE_COUNT, "ACLineSegment");
        registerClasses(EquipmentRole.LINE, 2, 2, "SeriesCompensator", "EquivalentBranch");
        registerClasses(EquipmentRole.PART_OF_LINE, 1, 1, "Clamp");
        registerClasses(EquipmentRole.TRANSFORMER, 2, MAX_NODE_COUNT, "PowerTransformer");
        registerClasses(EquipmentRole.BUSBAR, 1, 1, "BusbarSection");
        registerClasses(EquipmentRole.CONNECTION, 0, MAX_NODE_COUNT, "Junction");
        registerClasses(
                EquipmentRole.SOURCE,
                1,
                1,
                "SynchronousMachine",
                "ExternalNetworkInjection",
                "EquivalentInjection",
                "EnergySource",
                "PowerElectronicsConnection");
        registerClasses(EquipmentRole.SOURCE, 1, 2, "CsConverter", "VsConverter");
        registerClasses(
                EquipmentRole.LOAD,
                1,
                1,
                "EnergyConsumer",
                "ConformLoad",
                "NonConformLoad",
                "StationSupply",
                "AsynchronousMachine");
        // A shunt draws current that a disconnector cannot break, and a capacitor holds a charge.
        registerClasses(
                EquipmentRole.SHUNT,
                1,
                2,
                "LinearShuntCompensator",
                "NonlinearShuntCompensator",
                "StaticVarCompensator",
                "EquivalentShunt",
                "EarthFaultCompensator",
                "PetersenCoil",
                "GroundingImpedance");
        registerClasses(
                EquipmentRole.DC_LINK,
                0,
                0,
                "DCLineSegment",
                "DCBusbar",
                "DCGround",
                "DCSwitch",
                "DCBreaker",
                "DCDisconnector",
                "DCChopper",
                "DCSeriesDevice",
                "DCShunt");
    }

    public static @Nullable EquipmentClass findClass(String className) {
        return BY_NAME.get(className);
    }

    private static void registerClasses(EquipmentRole role, int minNodeCount, int maxNodeCount, String... classNames) {
        for (String className : classNames) {
            BY_NAME.put(className, new EquipmentClass(role, minNodeCount, maxNodeCount));
        }
    }
}
