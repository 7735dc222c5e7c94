package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.Role;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The default role of a CIM class of conducting equipment, and the number of AC nodes that it may have. */
public record EquipmentClass(Role role, int minNodeCount, int maxNodeCount) {
    private static final int MAX_NODE_COUNT = 64;
    private static final Map<String, EquipmentClass> BY_NAME = new HashMap<>();

    static {
        // An open device of these classes is no isolation. A disconnecting breaker isolates only when it is locked.
        registerClasses(Role.BREAKER, 2, 2, "Breaker", "DisconnectingCircuitBreaker", "Recloser", "Fuse");
        registerClasses(Role.LOAD_BREAK_SWITCH, 2, 2, "LoadBreakSwitch");
        // The class does not establish that the device can break load.
        registerClasses(Role.DISCONNECTOR, 2, 2, "Disconnector", "Switch", "Sectionaliser", "Jumper", "Cut");
        // CIM defines it as a switch that protection operates, so it breaks current.
        registerClasses(Role.BREAKER, 2, 2, "ProtectedSwitch");
        registerClasses(Role.EARTHING_SWITCH, 1, 2, "GroundDisconnector");
        registerClasses(Role.EARTH, 1, 1, "Ground");
        registerClasses(Role.LINE, 2, MAX_NODE_COUNT, "ACLineSegment");
        registerClasses(Role.LINE, 2, 2, "SeriesCompensator", "EquivalentBranch");
        registerClasses(Role.PART_OF_LINE, 1, 1, "Clamp");
        registerClasses(Role.TRANSFORMER, 2, MAX_NODE_COUNT, "PowerTransformer");
        registerClasses(Role.BUSBAR, 1, 1, "BusbarSection");
        registerClasses(Role.CONNECTION, 0, MAX_NODE_COUNT, "Junction");
        registerClasses(
                Role.SOURCE,
                1,
                1,
                "SynchronousMachine",
                "ExternalNetworkInjection",
                "EquivalentInjection",
                "EnergySource",
                "PowerElectronicsConnection");
        registerClasses(Role.SOURCE, 1, 2, "CsConverter", "VsConverter");
        registerClasses(
                Role.LOAD,
                1,
                1,
                "EnergyConsumer",
                "ConformLoad",
                "NonConformLoad",
                "StationSupply",
                "AsynchronousMachine");
        // A shunt draws current that a disconnector cannot break, and a capacitor holds a charge.
        registerClasses(
                Role.SHUNT,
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
                Role.DC_LINK,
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

    private static void registerClasses(Role role, int minNodeCount, int maxNodeCount, String... classNames) {
        for (String className : classNames) {
            BY_NAME.put(className, new EquipmentClass(role, minNodeCount, maxNodeCount));
        }
    }
}
