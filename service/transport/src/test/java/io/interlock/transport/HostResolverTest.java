package io.interlock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
    private final Map<String, CompletableFuture<String>> answers = new ConcurrentHashMap<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private final HostResolver resolver = new HostResolver(address -> {
        lookupCount.incrementAndGet();
        String answer = getAnswer(address.getHostString()).join();
        return Addresses.parseIpLiteral(answer)
                .map(ip -> new InetSocketAddress(ip, 1))
                .orElse(address);
    });

    @AfterEach
    void endLookups() {
        answers.values().forEach(answer -> answer.complete(""));
    }

    @Test
    void resolvesOtherHostsWhileLookupsHang() {
        List<CompletableFuture<InetSocketAddress>> hanging = IntStream.range(0, 40)
                .mapToObj(index -> resolveHost("rtu" + index % 20))
                .toList();
        getAnswer("replica").complete("192.0.2.1");

        assertThat(resolveHost("192.0.2.9")).isCompletedWithValue(new InetSocketAddress("192.0.2.9", 2404));
        assertThat(resolveHost("replica").join()).isEqualTo(new InetSocketAddress("192.0.2.1", 2404));
        assertThat(hanging).noneMatch(CompletableFuture::isDone);
        assertThat(lookupCount).hasValueLessThanOrEqualTo(21);
    }

    @Test
    void usesTheLastAddressUntilALookupSucceedsAgain() {
        getAnswer("replica").complete("192.0.2.1");
        InetSocketAddress first = resolveHost("replica").join();

        answers.put("replica", CompletableFuture.completedFuture(""));
        assertThat(resolveHost("replica").join()).isEqualTo(first);
        answers.remove("replica");
        assertThat(resolveHost("replica").join()).isEqualTo(first);

        getAnswer("replica").complete("192.0.2.2");
        assertThat(Stream.generate(() -> resolveHost("replica").join())
                        .filter(address -> !address.equals(first))
                        .findFirst())
                .contains(new InetSocketAddress("192.0.2.2", 2404));
    }

    @Test
    void leavesAnUnknownHostUnresolved() {
        getAnswer("unknown").complete("");

        assertThat(resolveHost("unknown").join().isUnresolved()).isTrue();
    }

    private CompletableFuture<String> getAnswer(String host) {
        return answers.computeIfAbsent(host, key -> new CompletableFuture<>());
    }

    private CompletableFuture<InetSocketAddress> resolveHost(String host) {
        return resolver.resolveAddress(Addresses.parse(host + ":2404"));
    }
}
