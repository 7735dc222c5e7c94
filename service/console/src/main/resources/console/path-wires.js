// Finds the wires that connect the equipment on the path of a reason.

const SWITCH_LENGTH = 24;
const UNIT_VECTORS = { RIGHT: [1, 0], DOWN: [0, 1], LEFT: [-1, 0], UP: [0, -1] };

function getTerminals({ x, y, direction, section, farSection }) {
  const createPoint = (pointSection, distance) => {
    const [dx, dy] = UNIT_VECTORS[direction].map((component) => component * distance);
    return { section: pointSection, x1: x + dx, y1: y + dy, x2: x + dx, y2: y + dy };
  };
  return section === farSection
    ? [createPoint(section, 0)]
    : [createPoint(section, 0), createPoint(farSection, SWITCH_LENGTH)];
}

function containsPoint(wire, [x, y]) {
  return (x - wire.x1) * (x - wire.x2) <= 0 && (y - wire.y1) * (y - wire.y2) <= 0;
}

/** Returns the number of distinct points at which `wire` touches the other `conductors`. */
function countContacts(wire, conductors) {
  const getEnds = ({ x1, y1, x2, y2 }) => [
    [x1, y1],
    [x2, y2],
  ];
  const contacts = conductors
    .filter((other) => other !== wire && other.section === wire.section)
    .flatMap((other) =>
      [wire, other].flatMap(getEnds).filter((end) => containsPoint(wire, end) && containsPoint(other, end)),
    );
  return new Set(contacts.map(String)).size;
}

/** Starts with all wires of the sections that `symbols` touch, and removes dead ends until none is left. */
export function findPathWires(wires, symbols) {
  const terminals = symbols.flatMap(getTerminals);
  let remaining = wires.filter((wire) => terminals.some((terminal) => terminal.section === wire.section));
  for (;;) {
    const conductors = [...remaining, ...terminals];
    const connected = remaining.filter((wire) => countContacts(wire, conductors) > 1);
    if (connected.length === remaining.length) {
      return new Set(connected);
    }
    remaining = connected;
  }
}
