package io.interlock.transport;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Netty's default receive buffer allocator, which also runs a listener when a channel is about to read. Netty has no
 * pipeline event for that, but every transport resets the allocator's handle first.
 */
final class ReadAnnouncingAllocator extends AdaptiveRecvByteBufAllocator {
    /** Netty's default for sockets, which it applies only to an allocator of its own. */
    private static final int MAX_READS_PER_EVENT = 16;

    private final Runnable listener;

    ReadAnnouncingAllocator(Runnable listener) {
        this.listener = listener;
        maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new AnnouncingHandle((ExtendedHandle) super.newHandle());
    }

    private final class AnnouncingHandle extends DelegatingHandle implements ExtendedHandle {
        AnnouncingHandle(ExtendedHandle delegate) {
            super(delegate);
        }

        @Override
        public void reset(ChannelConfig config) {
            super.reset(config);
            listener.run();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMoreDataSupplier) {
            return ((ExtendedHandle) delegate()).continueReading(maybeMoreDataSupplier);
        }
    }
}
