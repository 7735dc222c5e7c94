// Proposes a change that needs a second administrator.

import { submitRequest } from "./api.js";
import { JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { showNotification } from "./dom.js";

function confirmProposal() {
  showNotification("Proposed. A second administrator must approve the change.");
}

/** Asks for `fields` and a justification, and proposes the action that `createAction` builds from their values. */
export function proposeChange(title, fields, createAction, onProposed = confirmProposal) {
  openDialog(title, [...fields, JUSTIFICATION_FIELD], "Propose", async (values) => {
    await submitRequest("POST", "/v1/changes", {
      action: await createAction(values),
      justification: values.justification,
    });
    onProposed();
  });
}
