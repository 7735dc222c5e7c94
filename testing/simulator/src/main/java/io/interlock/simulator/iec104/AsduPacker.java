package io.interlock.simulator.iec104;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Packs information objects into few ASDUs. As in real stations, the order holds only within a type. */
final class AsduPacker {
    private final Map<Header, List<InformationObject>> objectsByHeader = new LinkedHashMap<>();

    private record Header(AsduType type, int commonAddress) {}

    void addObject(AsduType type, int commonAddress, InformationObject object) {
        objectsByHeader
                .computeIfAbsent(new Header(type, commonAddress), key -> new ArrayList<>())
                .add(object);
    }

    List<byte[]> drainAsdus(int cause) {
        List<byte[]> asdus = new ArrayList<>();
        objectsByHeader.forEach((header, objects) -> {
            int maxCount = header.type().getMaxObjectCount();
            for (int start = 0; start < objects.size(); start += maxCount) {
                int end = Math.min(objects.size(), start + maxCount);
                asdus.add(AsduCodec.encodeAsdu(
                        Asdu.of(header.type(), cause, header.commonAddress(), objects.subList(start, end))));
            }
        });
        objectsByHeader.clear();
        return asdus;
    }
}
