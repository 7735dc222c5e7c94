package io.interlock.server.http.routing;

import static io.interlock.protocol.http.PathSegments.decodeSegment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Matches paths to routes. Segments are decoded after splitting and never normalized, because ids are arbitrary text. */
final class RouteMatcher {
    record Match(Route route, Map<String, String> pathParameters) {}

    private record Template(Route route, String[] segments) {}

    private final List<Template> templates;

    RouteMatcher(List<Route> routes) {
        templates = routes.stream()
                .map(route -> new Template(route, route.path().split("/", -1)))
                .toList();
    }

    /** Returns the routes of {@code rawPath}, one for each method. */
    List<Match> findMatches(String rawPath) {
        String[] segments = rawPath.split("/", -1);
        List<Match> matches = new ArrayList<>();
        for (Template template : templates) {
            if (matchesTemplate(template.segments(), segments)) {
                matches.add(new Match(template.route(), extractParameters(template.segments(), segments)));
            }
        }
        return matches;
    }

    private static boolean matchesTemplate(String[] template, String[] segments) {
        if (template.length != segments.length) {
            return false;
        }
        for (int index = 0; index < template.length; index++) {
            if (template[index].startsWith("{")
                    ? segments[index].isEmpty()
                    : !template[index].equals(segments[index])) {
                return false;
            }
        }
        return true;
    }

    private static Map<String, String> extractParameters(String[] template, String[] segments) {
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < template.length; index++) {
            if (template[index].startsWith("{")) {
                parameters.put(
                        template[index].substring(1, template[index].length() - 1), decodeSegment(segments[index]));
            }
        }
        return parameters;
    }
}
