// Predicates on the equipment of a diagram.

const SWITCH_KINDS = ["BREAKER", "LOAD_BREAK_SWITCH", "DISCONNECTOR", "EARTHING_SWITCH"];
const TAG_FIELDS = { SWITCH: "device", LINE: "line", TRANSFORMER: "transformer", BUSBAR: "node", NODE: "node" };

/** Returns the type under which `equipment` appears in the path of a reason. */
export function getElementType(equipment) {
  return SWITCH_KINDS.includes(equipment.kind) ? "SWITCH" : equipment.kind;
}

export function isSwitch(equipment) {
  return getElementType(equipment) === "SWITCH";
}

export function isLoadBreaking(equipment) {
  return ["BREAKER", "LOAD_BREAK_SWITCH"].includes(equipment.kind);
}

/** Returns whether the station reports a reading for `equipment`. */
export function isPoint(equipment) {
  return isSwitch(equipment) || equipment.kind === "SENSOR";
}

/** Returns the field by which a tag names `equipment`, or undefined if it cannot be tagged. */
export function getTagField(equipment) {
  return TAG_FIELDS[getElementType(equipment)];
}

/** A hold or portable earth is on all equipment of its section, whichever element it names. */
export function listTagsOn(equipment, state) {
  return state.tags.filter((tag) =>
    isPoint(equipment) ? tag.device === equipment.id : equipment.sections.includes(state.tagSections[tag.id]),
  );
}
