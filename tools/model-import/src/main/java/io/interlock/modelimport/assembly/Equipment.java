package io.interlock.modelimport.assembly;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One piece of equipment of the source.
 *
 * @param sourceType its class in the source format
 * @param station the station that contains it, or null to use the station of its first node
 * @param open whether a switch is open, or an earth is disconnected, in the source
 */
public record Equipment(
        String id,
        @Nullable String name,
        String sourceType,
        EquipmentRole role,
        List<String> nodes,
        @Nullable String station,
        boolean open) {
    public Equipment withRole(EquipmentRole newRole) {
        return new Equipment(id, name, sourceType, newRole, nodes, station, open);
    }

    public Equipment withNodes(List<String> newNodes) {
        return new Equipment(id, name, sourceType, role, newNodes, station, open);
    }

    boolean isSeriesSwitch() {
        return role.isSwitch() && nodes.size() == 2;
    }

    /** Returns the type, id and name, for messages. */
    public String getLabel() {
        return formatLabel(sourceType, id, name);
    }

    public static String formatLabel(String sourceType, String id, @Nullable String name) {
        return sourceType + " '" + id + "'" + (name == null || name.equals(id) ? "" : " (" + name + ")");
    }
}
