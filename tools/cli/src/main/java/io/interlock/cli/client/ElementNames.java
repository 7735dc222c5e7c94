package io.interlock.cli.client;

import io.interlock.client.ApiException;
import io.interlock.client.Session;
import io.interlock.protocol.http.SearchHit;
import java.net.HttpURLConnection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets the arguments of a command be names as well as ids. They are looked up only after the service has rejected one,
 * so a command with ids needs no further request.
 */
final class ElementNames {
    private record Argument(SearchHit.Kind kind, String text) {}

    private final Map<Argument, String> ids = new LinkedHashMap<>();

    /** Returns the id that {@code text} was resolved to, or else {@code text}. */
    String getId(SearchHit.Kind kind, String text) {
        return ids.computeIfAbsent(new Argument(kind, text), Argument::text);
    }

    @Nullable
    String getOptionalId(SearchHit.Kind kind, @Nullable String text) {
        return text == null ? null : getId(kind, text);
    }

    /** Runs {@code action}, and once more if it failed with status 404 and one of its arguments is a name. */
    int runAction(Session session, ToIntFunction<Session> action) {
        try {
            return action.applyAsInt(session);
        } catch (CompletionException e) {
            if (isNotFound(e) && resolveArguments(session)) {
                return action.applyAsInt(session);
            }
            throw e;
        }
    }

    /** Returns whether an id has changed. An ambiguous name throws. */
    private boolean resolveArguments(Session session) {
        Map<Argument, String> previousIds = Map.copyOf(ids);
        ids.replaceAll((argument, id) -> {
            try {
                return session.getElement(argument.kind(), argument.text())
                        .join()
                        .id();
            } catch (CompletionException e) {
                if (isNotFound(e)) {
                    return id;
                }
                throw e;
            }
        });
        return !ids.equals(previousIds);
    }

    private static boolean isNotFound(CompletionException failure) {
        return failure.getCause() instanceof ApiException error
                && error.getStatus() == HttpURLConnection.HTTP_NOT_FOUND;
    }
}
