package io.interlock.server.http.openapi;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.api.Role;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.Problem;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import io.interlock.server.http.routing.Route.Body;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Builds the OpenAPI 3.1 description of a route table. */
public final class OpenApiDocument {
    private final SchemaGenerator schemas = new SchemaGenerator();

    private OpenApiDocument() {}

    public static ObjectNode describeRoutes(List<Route> routes) {
        OpenApiDocument builder = new OpenApiDocument();
        ObjectNode document = Json.getMapper().createObjectNode().put("openapi", "3.1.0");
        document.putObject("info").put("title", "Switching interlock").put("version", "1");
        ObjectNode paths = document.putObject("paths");
        for (Route route : routes) {
            String method = route.method().name().toLowerCase(Locale.ROOT);
            builder.describeOperation(
                    route, paths.withObjectProperty(route.path()).putObject(method));
        }
        ObjectNode components = document.putObject("components").set("schemas", builder.schemas.getComponents());
        components
                .putObject("securitySchemes")
                .putObject("bearer")
                .put("type", "http")
                .put("scheme", "bearer");
        return document;
    }

    private void describeOperation(Route route, ObjectNode operation) {
        operation.put("summary", route.summary());
        if (route.access() != Access.PUBLIC) {
            ArrayNode roles = operation.putArray("security").addObject().putArray("bearer");
            if (route.access() == Access.ADMINISTRATOR) {
                roles.add(Role.ADMINISTRATOR.name());
            }
        }
        route.getPathParameters()
                .forEach(name -> addParameter(operation, name, "path").put("required", true));
        route.queryParameters()
                .forEach((name, description) ->
                        addParameter(operation, name, "query").put("description", description));
        if (route.queryParameters().containsKey("requestId")) {
            addParameter(operation, ApiHeaders.DEADLINE, "header")
                    .put(
                            "description",
                            "The log time after which the request has no effect, in the format of the response header "
                                    + ApiHeaders.LOG_TIME + ". Status 410 follows.");
        }
        Body requestBody = route.requestBody();
        if (requestBody != null && !route.method().equals(HttpMethod.DELETE)) {
            ObjectNode request = operation
                    .putObject("requestBody")
                    .put("description", "At most " + route.maxBodyBytes() + " bytes.");
            addContent(request, requestBody, type -> schemas.describeRecord(type, route.getPathParameters()));
        }
        ObjectNode responses = operation.putObject("responses");
        addContent(
                responses.putObject("200").put("description", "Success. A refused command is a success too."),
                route.responseBody(),
                route.responseBody().isList() ? schemas::describeArray : schemas::describeType);
        responses
                .putObject("default")
                .put(
                        "description",
                        "4xx: bad input. 429 (overload) and 503: the outcome is unknown until a retry settles it.")
                .putObject("content")
                .putObject(Problem.MEDIA_TYPE)
                .set("schema", schemas.describeType(Problem.class));
    }

    private static ObjectNode addParameter(ObjectNode operation, String name, String location) {
        ObjectNode parameter = operation
                .withArrayProperty("parameters")
                .addObject()
                .put("name", name)
                .put("in", location);
        parameter.putObject("schema").put("type", "string");
        return parameter;
    }

    private static void addContent(ObjectNode parent, Body body, Function<Class<?>, ObjectNode> schemaFactory) {
        Class<?> type = body.type();
        for (String mediaType : body.mediaTypes()) {
            ObjectNode media = parent.withObjectProperty("content").putObject(mediaType);
            if (type != null && mediaType.equals(ApiHeaders.JSON)) {
                media.set("schema", schemaFactory.apply(type));
            }
        }
    }
}
