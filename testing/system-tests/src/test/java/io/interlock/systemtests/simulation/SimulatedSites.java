package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Three sites, 20 ms apart, and their faults: r1, r4 and g1; r2, r5 and g2; and r3. Stations are near both gateways. */
final class SimulatedSites {
    static final String THIRD_SITE_ID = "r3";

    private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedSites.class);
    private static final int SITE_COUNT = 3;
    private static final long SITE_DELAY_NS = MILLISECONDS.toNanos(10);

    private enum Fault {
        CUT_POWER,
        ISOLATE_SITE,
        CUT_LINK_BETWEEN_CENTERS,
        LOSE_PACKETS,
        DELAY_LEADER,
        STALL_HOSTS,
        FILL_VOTER_DISK
    }

    private final SimulatedCluster cluster;
    private final SimulatedWorld world;
    private final RandomGenerator lossRandom;
    private final Map<String, Long> delayNsByHost = new HashMap<>();
    private int lossPercent;

    SimulatedSites(SimulatedCluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        lossRandom = world.createRandom();
        world.setRouteDelay(this::computeDelayNs);
    }

    /** Injects a random fault and returns its repair. */
    Runnable injectFault(RandomGenerator random) {
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        int site = random.nextInt(SITE_COUNT);
        LOGGER.info("{} ms: {} (site {})", NANOSECONDS.toMillis(world.getTimeNs()), fault, site);
        List<SimulatedReplica> members = cluster.group.getMembers();
        List<SimulatedReplica> siteMembers = members.stream()
                .filter(member -> getSite(member.getId()) == site)
                .toList();
        return switch (fault) {
            case CUT_POWER -> {
                siteMembers.forEach(SimulatedReplica::cutPower);
                yield () -> siteMembers.forEach(SimulatedReplica::start);
            }
            case ISOLATE_SITE -> {
                partitionSites(site, (site + 1) % SITE_COUNT);
                partitionSites(site, (site + 2) % SITE_COUNT);
                yield world::healWithBackoff;
            }
            case CUT_LINK_BETWEEN_CENTERS -> {
                partitionSites(1, 2);
                yield world::healWithBackoff;
            }
            case LOSE_PACKETS -> {
                lossPercent = 1;
                yield () -> lossPercent = 0;
            }
            case DELAY_LEADER -> {
                String host =
                        cluster.group.findLeader().orElse(members.getFirst()).getId();
                delayNsByHost.put(host, MILLISECONDS.toNanos(random.nextInt(20, 150)));
                yield () -> delayNsByHost.remove(host);
            }
            case STALL_HOSTS -> {
                for (SimulatedReplica member : members) {
                    long startNs = random.nextLong(MILLISECONDS.toNanos(300));
                    world.schedule(startNs, member.getProcess()::pause);
                    world.schedule(startNs + MILLISECONDS.toNanos(100), member.getProcess()::resume);
                }
                yield () -> {};
            }
            case FILL_VOTER_DISK -> {
                members.forEach(member -> member.setUsableDiskBytes(0));
                yield () -> members.forEach(member -> member.setUsableDiskBytes(Long.MAX_VALUE));
            }
        };
    }

    private void partitionSites(int firstSite, int secondSite) {
        listHosts(firstSite).forEach(first -> listHosts(secondSite).forEach(second -> world.partition(first, second)));
    }

    private List<String> listHosts(int site) {
        return Stream.concat(
                        cluster.group.getMembers().stream().map(SimulatedReplica::getId),
                        SimulatedCluster.GATEWAYS.stream())
                .filter(host -> getSite(host) == site)
                .toList();
    }

    /** A lost packet holds its connection for 1.25 round trips, or for the retransmission timeout if it was the last. */
    private long computeDelayNs(String sender, String receiver) {
        long delayNs = delayNsByHost.getOrDefault(sender, 0L) + delayNsByHost.getOrDefault(receiver, 0L);
        if (getSite(sender) < 0 || getSite(receiver) < 0 || getSite(sender) == getSite(receiver)) {
            return delayNs;
        }
        if (lossPercent > 0 && lossRandom.nextInt(100) < lossPercent) {
            delayNs += MILLISECONDS.toNanos(lossRandom.nextInt(10) == 0 ? 220 : 25);
        }
        return delayNs + SITE_DELAY_NS;
    }

    /** Returns -1 for the field, whose hosts have no number. */
    private static int getSite(String host) {
        return Character.digit(host.charAt(host.length() - 1), 10) % SITE_COUNT;
    }
}
