package io.interlock.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** TCP connections on {@link NettyEventLoop}s. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty returns the same future from addListener and close.
public final class NettyNetwork implements Network {
    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
    private static final WriteBufferWaterMark SEND_WATERMARK = new WriteBufferWaterMark(256 << 10, 512 << 10);

    /** A station whose name takes longer must not delay the start of the others. */
    private static final long START_UP_LOOKUP_TIMEOUT_MS = 3_000;

    private static final HostResolver RESOLVER = new HostResolver(Addresses::resolve);

    private static final NettyEventLoop ACCEPTOR = new NettyEventLoop("acceptor");

    static {
        // By default Netty records stack traces to report leaked buffers, which costs a gateway 2% of its CPU time
        // (journal/gateway-transport.md). Set this property to "simple" or "paranoid" when direct memory grows.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final @Nullable MutualTls tls;

    private final @Nullable DialOptions dialOptions;

    private NettyNetwork(@Nullable MutualTls tls) {
        this(tls, null);
    }

    private NettyNetwork(@Nullable MutualTls tls, @Nullable DialOptions dialOptions) {
        this.tls = tls;
        this.dialOptions = dialOptions;
    }

    public static NettyNetwork createWithTls(TlsFiles files) {
        return new NettyNetwork(new MutualTls(files, new CertificateMonitor(), "TLSv1.3"));
    }

    /** Returns the monitor of this network's certificates and of its peers'. Requires TLS. */
    public CertificateMonitor monitorCertificates() {
        return Objects.requireNonNull(tls).monitorCertificates();
    }

    /** For IEC 104 stations that have no TLS. Peers are not authenticated. */
    public static NettyNetwork createPlain() {
        return new NettyNetwork(null);
    }

    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        var distributor = new ChannelInboundHandlerAdapter() {
            private final HandshakeLimiter limiter =
                    new HandshakeLimiter(DescriptorBudget.PENDING_HANDSHAKES.getLimit());
            private int acceptedCount;

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                Channel channel = (Channel) message;
                EventLoop loop = loops.get(Math.floorMod(acceptedCount++, loops.size()));
                channel.pipeline().addLast(createInitializer(framing, () -> handlerFactory.apply(loop), null));
                registerChannel(channel, (NettyEventLoop) loop, limiter);
            }
        };
        ChannelFuture binding = new ServerBootstrap()
                .group(ACCEPTOR.getDelegate())
                .channel(SocketTransport.SELECTED.serverChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(distributor)
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(Addresses.resolve(Addresses.parse(address)))
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + NettyConnection.describeError(binding.cause()),
                    new IOException(binding.cause()));
        }
        return () -> binding.channel().close().awaitUninterruptibly();
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        InetSocketAddress unresolvedAddress = Addresses.parse(address);
        Bootstrap bootstrap = new Bootstrap()
                .group(((NettyEventLoop) loop).getDelegate())
                .channel(SocketTransport.SELECTED.channelType())
                .disableResolver()
                .handler(createInitializer(framing, () -> handler, expectedPeer));
        if (dialOptions != null) {
            SocketTransport.SELECTED.retransmissionLimiter().accept(bootstrap, dialOptions.maxRetransmissionMs());
        }
        RESOLVER.resolveAddress(unresolvedAddress).thenAccept(resolvedAddress -> {
            ConnectRace race = new ConnectRace(
                    bootstrap,
                    resolvedAddress,
                    cause -> loop.execute(() -> handler.onClose(
                            "cannot connect to " + address + ": " + NettyConnection.describeError(cause))));
            loop.execute(() ->
                    race.start(dialOptions == null ? ConnectRace.RETRY_INTERVAL_MS : dialOptions.connectTimeoutMs()));
        });
    }

    @Override
    public Map<String, String> resolveAddresses(Collection<String> addresses) {
        Map<String, CompletableFuture<InetSocketAddress>> lookups = new HashMap<>();
        for (String address : addresses) {
            InetSocketAddress unresolved = Addresses.parse(address);
            lookups.put(
                    address,
                    RESOLVER.resolveAddress(unresolved)
                            .completeOnTimeout(unresolved, START_UP_LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS));
        }
        return lookups.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        lookup -> formatAddress(lookup.getValue().join())));
    }

    private static String formatAddress(InetSocketAddress resolved) {
        String host = resolved.isUnresolved()
                ? resolved.getHostString().toLowerCase(Locale.ROOT)
                : resolved.getAddress().getHostAddress();
        return host + ":" + resolved.getPort();
    }

    @Override
    public Network withDialOptions(DialOptions options) {
        return new NettyNetwork(tls == null ? null : tls.withDialOptions(options), options);
    }

    /** Returns a network with the same identity that negotiates only the TLS versions {@code protocols}. */
    public NettyNetwork selectProtocols(String... protocols) {
        return tls == null ? this : new NettyNetwork(tls.selectProtocols(protocols));
    }

    /** Hands an accepted channel to {@code loop}, or closes it before any TLS work if its address is over a limit. */
    private static void registerChannel(Channel channel, NettyEventLoop loop, HandshakeLimiter limiter) {
        long acceptedNs = loop.getMonotonicTimeNs();
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)
                || !limiter.tryStartHandshake(remote.getAddress(), acceptedNs)) {
            channel.unsafe().closeForcibly();
            return;
        }
        InetAddress address = remote.getAddress();
        loop.getDelegate().register(channel).addListener(registration -> {
            SslHandler handler = channel.pipeline().get(SslHandler.class);
            if (handler == null) {
                limiter.finishHandshake(address);
            } else {
                handler.handshakeFuture().addListener(handshake -> limiter.finishHandshake(address));
                channel.closeFuture()
                        .addListener(close -> limiter.recordClose(address, acceptedNs, loop.getMonotonicTimeNs()));
            }
        });
    }

    private ChannelInitializer<Channel> createInitializer(
            Framing framing, Supplier<ConnectionHandler> handlerFactory, @Nullable Identity expectedPeer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                NettyConnection connection = new NettyConnection(
                        channel,
                        framing,
                        handlerFactory.get(),
                        expectedPeer,
                        dialOptions != null && dialOptions.foreignCertificate() != null);
                ChannelConfig config = channel.config();
                config.setWriteBufferWaterMark(SEND_WATERMARK);
                config.setRecvByteBufAllocator(new ReadAnnouncingAllocator(connection::notifyReadable));
                config.setOption(ChannelOption.SO_KEEPALIVE, true);
                config.setOption(SocketTransport.SELECTED.keepAliveIdleOption(), KEEPALIVE_INTERVAL_SECONDS);
                config.setOption(SocketTransport.SELECTED.keepAliveIntervalOption(), KEEPALIVE_INTERVAL_SECONDS);
                if (tls != null) {
                    channel.pipeline().addLast(connection.createFirstByteObserver());
                    channel.pipeline().addLast(tls.createHandler(channel.alloc(), expectedPeer));
                }
                channel.pipeline().addLast(new FrameDecoder(framing), connection);
            }
        };
    }
}
