// Shows a second administrator what a proposal changes, before they approve it.

import { encodePath, getResource, submitRequest } from "./api.js";
import { describeAction } from "./change-texts.js";
import { openDialog } from "./dialog.js";
import { createLiveTable } from "./live-table.js";
import { createNote, createSignatures } from "./page-parts.js";
import { STUDY_OPTIONS } from "./step-report.js";
import { prepareTokenApproval } from "./token-table.js";

const PAGE_ROW_COUNT = 10;
const COLUMNS = { "": (row) => row.subject, Before: (row) => row.before, After: (row) => row.after };

export async function openApprovalDialog(change) {
  const path = encodePath`/v1/changes/${change.id}`;
  const { differences, sideEffects } = await getResource(`${path}/review`, STUDY_OPTIONS);
  const table = createLiveTable("Differences", COLUMNS, () => differences, { pageRowCount: PAGE_ROW_COUNT });
  await table.reloadRows();
  openDialog(
    `Approve: ${describeAction(change.action)}`,
    [
      ...createSignatures([{ user: change.proposedBy, justification: change.justification }]),
      ...sideEffects.map((text) => createNote(text)),
      table.element,
    ],
    "Approve",
    change.action.type === "issueToken"
      ? await prepareTokenApproval(change)
      : () => submitRequest("POST", `${path}/approve`),
  );
}
