// The dialogs that add, join and remove tags.

import { encodePath, getUser, submitRequest } from "./api.js";
import { createActions, findAdministratorObstacle, findStationObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { createConfirmedButton, openDialog } from "./dialog.js";
import { createButton, createElement, formatConstant, showNotification } from "./dom.js";
import { getTagField, isSwitch } from "./equipment.js";

const NOTE_FIELD = { name: "note", label: "Note", required: true };
const APPLIED_FIELD = { name: "alreadyApplied", label: "A crew has already applied this earth", type: "checkbox" };

export function getTagTarget(tag) {
  return tag.device ?? tag.line ?? tag.transformer ?? tag.node;
}

export function createTagWarning({ warning, liveWarning }) {
  const text = warning ? `Applied where earthing was refused. ${warning}` : liveWarning;
  return text && createElement("p", { class: "error-text" }, text);
}

function openAddDialog(kind, equipment) {
  const { id, name, windingNode } = equipment;
  const isEarth = kind === "PORTABLE_EARTH";
  const target = { node: windingNode, [getTagField(equipment)]: id };
  openDialog(
    `Add ${formatConstant(kind)} to ${isEarth && windingNode ? `winding ${windingNode} of ${name}` : name}`,
    isEarth ? [NOTE_FIELD, APPLIED_FIELD] : [NOTE_FIELD],
    "Add",
    async (values) => {
      const { liveWarning } = await submitRequest("POST", "/v1/tags", {
        kind,
        note: values.note,
        alreadyApplied: "alreadyApplied" in values,
        ...target,
      });
      if (liveWarning) {
        showNotification(liveWarning, "error");
      }
    },
  );
}

/** Returns undefined if `equipment` cannot be tagged. */
export function createAddTagActions(equipment) {
  const kinds = isSwitch(equipment) ? ["DO_NOT_OPERATE"] : ["HOLD", "PORTABLE_EARTH"];
  return (
    getTagField(equipment) &&
    createActions(
      findStationObstacle(equipment.station, ...equipment.remoteStations),
      kinds.map((kind) => createButton(`Add ${formatConstant(kind)}…`, () => openAddDialog(kind, equipment))),
    )
  );
}

function openRemoveOwnerDialog(tag, subject) {
  const options = Object.fromEntries(tag.owners.map((owner) => [owner, owner]));
  proposeChange(`Remove an owner of the ${subject}`, [{ name: "owner", label: "Owner", options }], ({ owner }) => ({
    type: "removeTagOwner",
    tagId: tag.id,
    owner,
  }));
}

export function createTagActions(tag) {
  const user = getUser();
  const path = encodePath`/v1/tags/${tag.id}`;
  const winding = tag.transformer && tag.node ? `winding ${tag.node} of ` : "";
  const subject = `${formatConstant(tag.kind)} on ${winding}${getTagTarget(tag)}`;
  if (tag.owners.includes(user.name)) {
    return createActions(
      null,
      createConfirmedButton("Remove", subject, () => submitRequest("DELETE", path)),
    );
  }
  return [
    createActions(
      findStationObstacle(...tag.stations),
      createConfirmedButton("Join", subject, () => submitRequest("POST", `${path}/join`)),
    ),
    user.roles.includes("ADMINISTRATOR") &&
      createActions(
        findAdministratorObstacle(),
        createButton("Remove owner…", () => openRemoveOwnerDialog(tag, subject)),
      ),
  ];
}
