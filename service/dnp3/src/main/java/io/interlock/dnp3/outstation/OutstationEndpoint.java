package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.link.FragmentChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The outstations' end of one connection. It passes each request to the outstation that it addresses, which serves the first master
 * address that it hears from. Other frames are ignored, as on a line with further devices.
 */
public final class OutstationEndpoint {
    private final Set<Integer> outstationAddresses;
    private final Consumer<byte[]> byteSender;
    private final Listener listener;
    private final DataLinkCodec codec = new DataLinkCodec();
    private final Map<Integer, FragmentChannel> channelsByAddress = new HashMap<>();

    public interface Listener {
        void onFragment(int outstationAddress, ApplicationFragment fragment);

        /** Gets a request to a broadcast address, which must not be answered. */
        void onBroadcast(ApplicationFragment request);
    }

    public OutstationEndpoint(Set<Integer> outstationAddresses, Consumer<byte[]> byteSender, Listener listener) {
        this.outstationAddresses = outstationAddresses;
        this.byteSender = byteSender;
        this.listener = listener;
    }

    /** {@code frameListener} gets each frame first. Throws {@link InvalidInputException} if the connection must close. */
    public void receiveBytes(byte[] bytes, Consumer<DataLinkFrame> frameListener) {
        codec.decodeBytes(bytes, frame -> {
            frameListener.accept(frame);
            receiveFrame(frame);
        });
    }

    /** Does nothing before a master has addressed that outstation. */
    public void sendFragment(int outstationAddress, byte[] fragment) {
        FragmentChannel channel = channelsByAddress.get(outstationAddress);
        if (channel != null) {
            channel.sendFragment(fragment);
        }
    }

    private void receiveFrame(DataLinkFrame frame) {
        int address = frame.destination();
        if (frame.isBroadcast()) {
            // A channel for each frame admits only requests of one segment, and sends no link response.
            byte[] fragment = FragmentChannel.createOutstationEnd(frame.source(), address, bytes -> {})
                    .receiveFrame(frame);
            if (fragment != null) {
                listener.onBroadcast(ApplicationFragment.decodeFragment(fragment));
            }
        } else if (outstationAddresses.contains(address)) {
            FragmentChannel channel = channelsByAddress.computeIfAbsent(
                    address, key -> FragmentChannel.createOutstationEnd(frame.source(), address, byteSender));
            byte[] fragment = channel.acceptsFrame(frame) ? channel.receiveFrame(frame) : null;
            if (fragment != null) {
                listener.onFragment(address, ApplicationFragment.decodeFragment(fragment));
            }
        }
    }
}
