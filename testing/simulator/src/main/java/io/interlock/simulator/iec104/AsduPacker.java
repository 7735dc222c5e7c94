package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Packs information objects into few ASDUs. As in real stations, the order holds only within a type. */
final class AsduPacker {
    private final Map<AsduType, List<InformationObject>> objectsByType = new EnumMap<>(AsduType.class);

    void addObject(AsduType type, InformationObject object) {
        objectsByType.computeIfAbsent(type, key -> new ArrayList<>()).add(object);
    }

    List<byte[]> drainAsdus(int cause, int commonAddress) {
        List<byte[]> asdus = new ArrayList<>();
        objectsByType.forEach((type, objects) -> {
            for (int start = 0; start < objects.size(); start += type.getMaxObjectCount()) {
                int end = Math.min(objects.size(), start + type.getMaxObjectCount());
                asdus.add(AsduCodec.encodeAsdu(Asdu.of(type, cause, commonAddress, objects.subList(start, end))));
            }
        });
        objectsByType.clear();
        return asdus;
    }
}
